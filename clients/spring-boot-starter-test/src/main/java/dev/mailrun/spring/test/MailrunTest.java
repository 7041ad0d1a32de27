package dev.mailrun.spring.test;

import dev.mailrun.spring.MailrunWorkflow;
import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.boot.test.autoconfigure.OverrideAutoConfiguration;
import org.springframework.boot.test.context.SpringBootTestContextBootstrapper;
import org.springframework.test.context.BootstrapWith;
import org.springframework.test.context.ContextCustomizerFactories;
import org.springframework.test.context.junit.jupiter.SpringExtension;

/**
 * A test slice with the application's workflows on the {@linkplain AutoConfigureTestEnvironment
 * test kit}. The component scan finds only {@link MailrunWorkflow} classes, interceptors, codecs
 * and header sources. Supply their dependencies with {@code MockitoBean} or {@code Import}.
 */
@Documented
@Inherited
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@BootstrapWith(SpringBootTestContextBootstrapper.class)
@ExtendWith(SpringExtension.class)
@OverrideAutoConfiguration(enabled = false)
@ContextCustomizerFactories(WorkflowSliceCustomizer.Factory.class)
@AutoConfigureTestEnvironment
public @interface MailrunTest {
  /** The {@link MailrunWorkflow} classes to include. By default, all are included. */
  Class<?>[] value() default {};
}
