package dev.mailrun.values;

import dev.mailrun.sdk.TypeToken;
import dev.mailrun.values.JavaValues.Address;
import dev.mailrun.values.JavaValues.Booked;
import dev.mailrun.values.JavaValues.Booking;
import dev.mailrun.values.JavaValues.Contact;
import dev.mailrun.values.JavaValues.Declined;
import dev.mailrun.values.JavaValues.Invoice;
import dev.mailrun.values.JavaValues.Page;
import dev.mailrun.values.JavaValues.Parcel;
import dev.mailrun.values.JavaValues.Quote;
import dev.mailrun.values.JavaValues.Service;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.MonthDay;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates one value of each supported type from a seed. */
final class ValueGenerator {
  record Sample<T>(TypeToken<T> type, T value) {}

  private static final List<String> ZONES = ZoneId.getAvailableZoneIds().stream().sorted().toList();

  private final Random random;

  ValueGenerator(long seed) {
    random = Random.from(new SplittableRandom(seed));
  }

  List<Sample<?>> generateSamples() {
    List<Sample<?>> samples = new ArrayList<>(generateGenericSamples());
    Stream.of(generateScalars(), generateTimes(), generateObjects())
        .flatMap(List::stream)
        .forEach(value -> samples.add(createSample(value.getClass(), value)));
    return samples;
  }

  private static <T> Sample<T> createSample(Class<T> type, Object value) {
    return new Sample<>(TypeToken.of(type), type.cast(value));
  }

  private List<Sample<?>> generateGenericSamples() {
    List<Parcel> parcels = generateList(this::generateParcel);
    List<Booking> bookings =
        generateList(() -> chooseValue(new Booked(generateDouble()), new Declined()));
    return List.of(
        new Sample<>(new TypeToken<List<Parcel>>() {}, parcels),
        new Sample<>(new TypeToken<Set<Parcel>>() {}, Set.copyOf(parcels)),
        new Sample<>(new TypeToken<Optional<Parcel>>() {}, parcels.stream().findFirst()),
        new Sample<>(new TypeToken<Page<Parcel>>() {}, new Page<>(parcels, random.nextBoolean())),
        new Sample<>(new TypeToken<List<Booking>>() {}, bookings),
        new Sample<>(
            new TypeToken<Map<ZonedDateTime, BigDecimal>>() {},
            Map.of(generateZonedTime(), generateDecimal())));
  }

  private List<Object> generateScalars() {
    return List.of(
        generateText(),
        random.nextLong(),
        (byte) random.nextInt(),
        (char) random.nextInt(chooseValue(64, 65_536)),
        generateDouble(),
        Float.intBitsToFloat(random.nextInt()),
        new double[] {generateDouble(), generateDouble()},
        generateDecimal(),
        generateDecimal().unscaledValue(),
        chooseValue(OptionalLong.empty(), OptionalLong.of(random.nextLong())),
        chooseValue(OptionalDouble.empty(), OptionalDouble.of(generateDouble())),
        new UUID(random.nextLong(), random.nextLong()));
  }

  private List<Object> generateTimes() {
    ZonedDateTime time = generateZonedTime();
    return List.of(
        time,
        time.toInstant(),
        time.toOffsetDateTime(),
        time.toOffsetDateTime().toOffsetTime(),
        time.toLocalDateTime(),
        time.toLocalDate(),
        time.toLocalTime(),
        time.getOffset(),
        time.getMonth(),
        time.getDayOfWeek(),
        new ZoneId[] {time.getZone()},
        Year.from(time),
        YearMonth.from(time),
        MonthDay.from(time),
        chooseValue(Instant.MIN, Instant.MAX),
        Duration.ofSeconds(random.nextLong() >> random.nextInt(64), generateNanos()),
        Period.of(random.nextInt(), random.nextInt(-20, 20), random.nextInt(40)));
  }

  private List<Object> generateObjects() {
    Boolean flag = chooseValue(true, false, null);
    return List.of(
        generateParcel(),
        new Invoice(
            random.nextLong(), random.nextLong(), generateDecimal().unscaledValue().toByteArray()),
        new Address(generateText(), chooseValue(generateText(), null), random.nextBoolean()),
        new Contact(generateText(), random.nextBoolean(), flag),
        new Quote(generateText(), generateDecimal()),
        new Consignee(
            generateText(),
            random.nextBoolean(),
            random.nextBoolean(),
            flag,
            chooseValue(generateDecimal(), null),
            generateList(this::generateText)));
  }

  private Parcel generateParcel() {
    return new Parcel(
        generateText(),
        random.nextLong(),
        chooseValue(Service.values()),
        Optional.ofNullable(chooseValue(generateDecimal(), null)));
  }

  /** Includes years of nine digits, and local times that occur twice. */
  private ZonedDateTime generateZonedTime() {
    ZoneId zone = ZoneId.of(ZONES.get(random.nextInt(ZONES.size())));
    long maxSeconds = chooseValue(1L << 32, 1L << 37, 1L << 54);
    Instant instant = Instant.ofEpochSecond(random.nextLong(-maxSeconds, maxSeconds));
    ZoneOffsetTransition transition = zone.getRules().nextTransition(instant);
    if (transition != null && random.nextBoolean()) {
      instant = transition.getInstant().plusSeconds(random.nextInt(-3_600, 3_600));
    }
    return instant.plusNanos(generateNanos()).atZone(zone);
  }

  private int generateNanos() {
    return chooseValue(0, random.nextInt(1_000) * 1_000_000, random.nextInt(1_000_000_000));
  }

  private double generateDouble() {
    return chooseValue(
        Double.longBitsToDouble(random.nextLong()),
        random.nextInt(100_000) / 100.0,
        chooseValue(-0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE));
  }

  private BigDecimal generateDecimal() {
    var magnitude = new BigInteger(chooseValue(4, 70, 5_000), random);
    return new BigDecimal(chooseValue(magnitude, magnitude.negate()), random.nextInt(-5, 30));
  }

  /** Includes control characters and unpaired surrogates. */
  private String generateText() {
    int bound = chooseValue(128, 65_536, Character.MAX_CODE_POINT);
    return String.join("", generateList(() -> Character.toString(random.nextInt(bound))));
  }

  private <T> List<T> generateList(Supplier<T> elements) {
    return Stream.generate(elements).limit(random.nextInt(6)).toList();
  }

  @SafeVarargs
  private <T> T chooseValue(T... values) {
    return values[random.nextInt(values.length)];
  }
}
