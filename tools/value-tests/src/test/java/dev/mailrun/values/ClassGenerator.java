package dev.mailrun.values;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Generates the source of a payload class from a seed. */
final class ClassGenerator {
  /**
   * A class in the default package.
   *
   * @param lossyField the field that Jackson cannot always restore, or null in an ordinary class
   */
  record GeneratedClass(String name, String source, String lossyField) {}

  static final String IMPORTS =
      """
      import com.fasterxml.jackson.annotation.*;
      import com.fasterxml.jackson.databind.PropertyNamingStrategies.*;
      import com.fasterxml.jackson.databind.annotation.*;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      import lombok.*;
      import lombok.experimental.*;
      import lombok.extern.jackson.*;
      """;

  private enum Style {
    RECORD,
    BEAN,
    PUBLIC_FIELDS,
    PRIVATE_FIELDS,
    CREATOR,
    DATA,
    FLUENT_DATA,
    VALUE,
    BUILDER
  }

  private record Property(String annotations, String type, String name) {
    String getAccessorSuffix() {
      return name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
    }
  }

  private static final List<String> NAMES =
      List.of("id totalCents URL eTag isActive xCoordinate n _count line_2 type hash".split(" "));
  private static final List<String> TYPES =
      List.of(
          ("int long boolean Boolean double String BigDecimal Instant LocalDate DayOfWeek int[]"
                  + " List<String> Set<String> Set<DayOfWeek> Map<String,Long> Optional<String>")
              .split(" "));

  /** Each declares the field "lossy". */
  private static final List<String> LOSSY_MEMBERS =
      List.of(
          "private long lossy; public long getLossy() { return lossy + 1; }",
          "@NonFinal public long lossy; public void setLossy(long value) { lossy = value / 2; }",
          "@JsonProperty(access = JsonProperty.Access.READ_ONLY) public String lossy;",
          "@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) public String lossy;",
          "@JsonInclude(JsonInclude.Include.NON_EMPTY) public List<String> lossy = List.of(\"a\");",
          "@JsonFormat(pattern = \"yyyyMMddHHmm\", timezone = \"UTC\") public Instant lossy;",
          "private long lossy;");

  private final Random random;
  private final String className;
  private final List<String> types = new ArrayList<>(TYPES);

  /**
   * Creates a generator whose class may have fields of {@code nestedClass}, unless that is null.
   */
  ClassGenerator(long seed, String nestedClass) {
    random = Random.from(new SplittableRandom(seed));
    className = "Generated" + seed;
    if (nestedClass != null) {
      for (String format : List.of("%s", "List<%s>", "Set<%s>", "Map<String,%s>")) {
        types.add(format.formatted(nestedClass));
      }
    }
  }

  GeneratedClass generateClass() {
    Style style = chooseElement(List.of(Style.values()));
    List<String> names = new ArrayList<>(NAMES);
    Collections.shuffle(names, random);
    List<Property> properties =
        names.stream().limit(random.nextInt(1, 5)).map(this::generateProperty).toList();
    boolean isLossy = style != Style.RECORD && style != Style.BUILDER && random.nextInt(4) == 0;
    String members = isLossy ? chooseElement(LOSSY_MEMBERS) : "";
    if (random.nextBoolean()) {
      members +=
          " @Override public boolean equals(Object other) { return other instanceof %s; }"
                  .formatted(className)
              + " @Override public int hashCode() { return 1; }";
    }
    String annotations =
        chooseElement(
            List.of(
                "",
                "",
                "@JsonIgnoreProperties(ignoreUnknown = true)",
                "@JsonInclude(JsonInclude.Include.NON_NULL)",
                "@JsonNaming(SnakeCaseStrategy.class)",
                "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)"));
    String source = annotations + " " + formatClass(style, properties, members);
    return new GeneratedClass(className, source, isLossy ? "lossy" : null);
  }

  private Property generateProperty(String name) {
    String type = chooseElement(name.startsWith("is") ? List.of("boolean", "Boolean") : types);
    String annotations = random.nextInt(5) == 0 ? "@JsonProperty(\"key-" + name + "\") " : "";
    if (type.equals("LocalDate") && random.nextBoolean()) {
      annotations += "@JsonFormat(pattern = \"dd.MM.yyyy\") ";
    }
    return new Property(annotations, type, name);
  }

  private String formatClass(Style style, List<Property> properties, String members) {
    Function<String, String> formatFields =
        modifiers ->
            properties.stream()
                .map(each -> each.annotations + modifiers + " " + each.type + " " + each.name + ";")
                .collect(joining(" "));
    String body =
        switch (style) {
          case RECORD -> "";
          case PUBLIC_FIELDS -> formatFields.apply("public");
          case BEAN -> formatFields.apply("private") + formatAccessors(properties, true);
          case CREATOR ->
              formatFields.apply("private final")
                  + formatAccessors(properties, false)
                  + formatCreator(properties);
          default -> formatFields.apply("private");
        };
    String head =
        switch (style) {
          case RECORD ->
              properties.stream()
                  .map(each -> each.annotations + each.type + " " + each.name)
                  .collect(joining(", ", "record " + className + "(", ")"));
          case DATA -> "@Data class " + className;
          case FLUENT_DATA -> "@Data @Accessors(fluent = true) class " + className;
          case VALUE -> "@Value class " + className;
          case BUILDER -> "@Value @Builder @Jacksonized class " + className;
          default -> "class " + className;
        };
    return head + " { " + body + " " + members + " }";
  }

  private static String formatAccessors(List<Property> properties, boolean hasSetters) {
    String format =
        " public %1$s get%2$s() { return %3$s; }"
            + (hasSetters ? " public void set%2$s(%1$s value) { %3$s = value; }" : "");
    return properties.stream()
        .map(each -> format.formatted(each.type, each.getAccessorSuffix(), each.name))
        .collect(joining());
  }

  private String formatCreator(List<Property> properties) {
    String parameters =
        properties.stream()
            .map(
                each ->
                    (each.annotations.contains("@JsonProperty")
                            ? each.annotations
                            : each.annotations + "@JsonProperty(\"" + each.name + "\") ")
                        + each.type
                        + " "
                        + each.name)
            .collect(joining(", "));
    String assignments =
        properties.stream()
            .map(each -> "this.%1$s = %1$s;".formatted(each.name))
            .collect(joining());
    return " @JsonCreator " + className + "(" + parameters + ") { " + assignments + " }";
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
