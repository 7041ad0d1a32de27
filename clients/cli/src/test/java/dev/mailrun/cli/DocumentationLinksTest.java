package dev.mailrun.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each relative link of the manual must work in a checkout and in the distribution archive. */
final class DocumentationLinksTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```.*?^```");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]*))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  /** The archive has these, or in the case of the journal removes the links to it. */
  private static final String LINKABLE_PATHS = "(docs|examples|journal)(/.*)?|[A-Z]+(\\.md)?";

  static List<Path> listPages() throws IOException {
    try (Stream<Path> topFiles = Files.list(ROOT);
        Stream<Path> docs = Files.walk(ROOT.resolve("docs"))) {
      return Stream.concat(topFiles, docs).filter(path -> path.toString().endsWith(".md")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void linksLeadToExistingFilesAndHeadings(Path page) throws IOException {
    var softly = new SoftAssertions();
    for (var link : LINK.matcher(readProse(page)).results().toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
      softly.assertThat(target).exists();
      softly.assertThat(ROOT.relativize(target).toString()).matches(LINKABLE_PATHS);
      if (link.group(2) != null && Files.exists(target)) {
        softly.assertThat(link.group(2)).as("heading in %s", target).isIn(listAnchors(target));
      }
    }
    softly.assertAll();
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return HEADING
        .matcher(readProse(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }
}
