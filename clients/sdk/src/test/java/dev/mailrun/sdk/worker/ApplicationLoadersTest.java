package dev.mailrun.sdk.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ApplicationLoadersTest {
  private static final Runnable HANDLER = () -> {};
  private static final ClassLoader HANDLER_LOADER = ApplicationLoadersTest.class.getClassLoader();

  @Test
  void contextLoaderThatFindsTheHandlersIsSelected() {
    ClassLoader child = new ClassLoader(HANDLER_LOADER) {};

    assertThat(ApplicationLoaders.selectLoader(child, Stream.of(HANDLER.getClass())))
        .isSameAs(child);
  }

  @Test
  void loaderOfAHandlerReplacesAContextLoaderThatDoesNotFindIt() {
    ClassLoader parent = ClassLoader.getPlatformClassLoader();

    assertThat(ApplicationLoaders.selectLoader(parent, Stream.of(HANDLER.getClass())))
        .isSameAs(HANDLER_LOADER);
  }
}
