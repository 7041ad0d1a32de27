package dev.mailrun.values;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.TestEnvironment;
import dev.mailrun.values.ClassGenerator.GeneratedClass;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import lombok.SneakyThrows;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.objenesis.ObjenesisStd;

/**
 * A value of a generated class round-trips exactly. Only if the class has a lossy field may there
 * be an error instead, which names that field.
 */
final class GeneratedClassTest {
  private static final int CLASS_COUNT = Integer.getInteger("classCount", 400);
  private static final List<GeneratedClass> CLASSES = new ArrayList<>();
  private static URLClassLoader loader;

  @BeforeAll
  static void compileClasses(@TempDir Path directory) throws Exception {
    for (int seed = 0; seed < CLASS_COUNT; seed++) {
      // The limit on the depth keeps values small.
      boolean nests = seed % 4 != 0 && CLASSES.getLast().lossyField() == null;
      CLASSES.add(
          new ClassGenerator(seed, nests ? CLASSES.getLast().name() : null).generateClass());
    }
    Path file = directory.resolve("Generated.java");
    Files.writeString(
        file,
        CLASSES.stream()
            .map(GeneratedClass::source)
            .collect(joining("\n", ClassGenerator.IMPORTS, "")));
    var errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                errors,
                "-proc:full",
                "-nowarn",
                "-cp",
                System.getProperty("java.class.path"),
                file.toString());
    assertThat(status).as("%s", errors).isZero();
    loader =
        new URLClassLoader(
            new URL[] {directory.toUri().toURL()}, GeneratedClassTest.class.getClassLoader());
  }

  @AfterAll
  static void closeLoader() throws Exception {
    loader.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, CLASS_COUNT);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void valueRoundTripsOrAnErrorNamesTheField(int seed) throws Exception {
    GeneratedClass generated = CLASSES.get(seed);
    Random random = Random.from(new SplittableRandom(seed));
    for (int index = 0; index < 3; index++) {
      checkValue(generated, loader.loadClass(generated.name()), random);
    }
  }

  private static <T> void checkValue(GeneratedClass generated, Class<T> type, Random random) {
    T value = type.cast(generateValue(type, random));
    EventKey<T> key = EventKey.of("value", type);
    checkPath(
        generated,
        formatState(value),
        (context, input) -> context.step("load", type, step -> value),
        client -> {});
    checkPath(
        Stream.of(type.getDeclaredFields()).anyMatch(GeneratedClassTest::isSentAsDeclared)
            ? new GeneratedClass(generated.name(), generated.source(), /* lossyField= */ null)
            : generated,
        formatSentState(value),
        (context, input) -> readEvent(context, key),
        client -> client.send("run", key, value));
  }

  /** Returns whether an annotation declares the change of {@code field}, so no error is allowed. */
  private static boolean isSentAsDeclared(Field field) {
    JsonProperty property = field.getAnnotation(JsonProperty.class);
    return (property != null && property.access() == JsonProperty.Access.READ_ONLY)
        || (field.getType() == Instant.class && field.isAnnotationPresent(JsonFormat.class));
  }

  private static String formatSentState(Object value) {
    return formatState(
        Stream.of(value.getClass().getDeclaredFields())
            .map(field -> readSentField(field, value))
            .toList());
  }

  /**
   * Applies what annotations declare: a one-way property is lost, and a pattern ends at minutes.
   */
  private static Object readSentField(Field field, Object owner) {
    JsonProperty property = field.getAnnotation(JsonProperty.class);
    if (property != null && property.access() != JsonProperty.Access.AUTO) {
      return null;
    }
    Object value = readField(field, owner);
    return value instanceof Instant time && field.isAnnotationPresent(JsonFormat.class)
        ? time.truncatedTo(ChronoUnit.MINUTES)
        : value;
  }

  /** Fails the run at once, and not after the retries of the task. */
  private static Object readEvent(WorkflowContext context, EventKey<?> key) {
    try {
      return context.waitFor(key).payload();
    } catch (PayloadDecodeException e) {
      throw new TerminalException(e.getMessage());
    }
  }

  private static void checkPath(
      GeneratedClass generated,
      String expectedState,
      Workflow<Void, Object> reader,
      Consumer<MailrunClient> sender) {
    List<String> outcomes = new ArrayList<>();
    MailrunClient client =
        new TestEnvironment()
            .allowTaskFailures()
            .register(
                WorkflowDefinition.of(
                    "test",
                    Void.class,
                    (context, input) -> outcomes.add(formatState(reader.run(context, null)))))
            .getClient();
    client.start("run", "test", null);
    String error;
    try {
      sender.accept(client);
      error =
          client
              .describe("run")
              .orElseThrow()
              .failure()
              .map(failure -> failure.message())
              .orElse(null);
    } catch (IllegalArgumentException e) {
      error = e.getMessage();
    }
    if (error == null) {
      assertThat(outcomes).as(generated.source()).containsOnly(expectedState);
    } else {
      assertThat(generated.lossyField()).as("%s: %s", error, generated.source()).isNotNull();
      assertThat(error).as(generated.source()).contains(generated.lossyField());
    }
  }

  /** Returns all fields and elements in their order, without the help of the codec or of equals. */
  private static String formatState(Object value) {
    return switch (value) {
      case null -> "null";
      case int[] array -> Arrays.toString(array);
      case Collection<?> elements ->
          elements.stream().map(GeneratedClassTest::formatState).toList().toString();
      case Map<?, ?> map -> map.keySet() + "=" + formatState(map.values());
      case Object object when object.getClass().getClassLoader() == loader ->
          formatState(
              Stream.of(object.getClass().getDeclaredFields())
                  .map(field -> readField(field, object))
                  .toList());
      default -> value.getClass().getSimpleName() + " " + value;
    };
  }

  @SneakyThrows
  private static Object readField(Field field, Object owner) {
    field.setAccessible(true);
    return field.get(owner);
  }

  private static Object generateValue(Type type, Random random) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      List<Object> elements = new ArrayList<>();
      var map = new LinkedHashMap<String, Object>();
      for (int count = random.nextInt(4); count > 0; count--) {
        elements.add(generateValue(arguments[arguments.length - 1], random));
        map.put("key" + random.nextInt(1000), elements.getLast());
      }
      return switch (((Class<?>) generic.getRawType()).getSimpleName()) {
        case "List" -> elements;
        case "Set" -> new LinkedHashSet<>(elements);
        case "Optional" -> elements.stream().findFirst();
        default -> map;
      };
    }
    return switch (((Class<?>) type).getSimpleName()) {
      case "int" -> random.nextInt();
      case "long", "Long" -> random.nextLong() >> random.nextInt(64);
      case "boolean" -> random.nextBoolean();
      case "Boolean" -> Arrays.asList(true, false, null).get(random.nextInt(3));
      case "double" -> random.nextGaussian();
      case "String" -> "text" + random.nextInt(1000);
      case "BigDecimal" -> BigDecimal.valueOf(random.nextLong(), random.nextInt(4));
      case "Instant" -> Instant.ofEpochMilli(random.nextLong(1L << 42));
      case "LocalDate" -> LocalDate.ofEpochDay(random.nextInt(40_000));
      case "DayOfWeek" -> DayOfWeek.of(random.nextInt(1, 8));
      case "int[]" -> random.ints(random.nextInt(3)).toArray();
      default -> generateObject((Class<?>) type, random);
    };
  }

  @SneakyThrows
  private static Object generateObject(Class<?> type, Random random) {
    if (type.isRecord()) {
      var constructor = type.getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor.newInstance(
          Stream.of(type.getRecordComponents())
              .map(RecordComponent::getGenericType)
              .map(componentType -> generateValue(componentType, random))
              .toArray());
    }
    Object instance = new ObjenesisStd(false).newInstance(type);
    for (Field field : type.getDeclaredFields()) {
      field.setAccessible(true);
      field.set(instance, generateValue(field.getGenericType(), random));
    }
    return instance;
  }
}
