package dev.mailrun.sdk.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;

/** Finds the classes of an application whose class files contain a text. It loads none of them. */
final class ClassPathScanner {
  private static final String CLASS_SUFFIX = ".class";

  /** The platform, Mailrun and its dependencies, none of which has an application's handlers. */
  private static final Pattern LIBRARY_PATH =
      Pattern.compile(
          "(META-INF|javax?|jdk|sun|kotlin|scala|dev/mailrun|com/fasterxml|com/google/(common|protobuf)"
              + "|io/(micrometer|netty|prometheus)|org/(bouncycastle|rocksdb|slf4j)|ch/qos|picocli|net/jpountz)/");

  private static final Pattern PACKAGE_OR_CLASS_FILE =
      Pattern.compile("\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*(\\.class)?");

  /**
   * A tree with this many consecutive entries that are no loadable class holds no further packages.
   * That bounds the search of a working directory, and of cyclic links.
   */
  private static final int MAX_UNRELATED_ENTRIES = 10_000;

  private final String text;
  private final SortedSet<String> names = new TreeSet<>();
  private final Set<Path> scannedPaths = new HashSet<>();

  private ClassPathScanner(String text) {
    this.text = text;
  }

  /** Returns sorted names, such as shop/Order, from the JAR files and directories of a loader. */
  static List<String> findClasses(ClassLoader loader, String text) throws IOException {
    var scanner = new ClassPathScanner(text);
    // These resources also reveal nested JAR files, and those that a manifest lists.
    List<URL> locations = new ArrayList<>(Collections.list(loader.getResources("")));
    Collections.list(loader.getResources(JarFile.MANIFEST_NAME)).stream()
        .filter(url -> url.getProtocol().equals("jar"))
        .forEach(locations::add);
    for (ClassLoader current = loader; current != null; current = current.getParent()) {
      if (current instanceof URLClassLoader urlLoader) {
        locations.addAll(List.of(urlLoader.getURLs()));
      }
    }
    for (URL location : locations) {
      scanner.scanLocation(location);
    }
    for (String entry : System.getProperty("java.class.path", "").split(File.pathSeparator, -1)) {
      if (!entry.isEmpty()) {
        scanner.scanFile(new File(entry));
      }
    }
    return List.copyOf(scanner.names);
  }

  private void scanLocation(URL location) {
    try {
      if (location.getProtocol().equals("file")) {
        scanFile(toFile(location));
      } else if (location.getProtocol().equals("jar")
          && location.openConnection() instanceof JarURLConnection connection) {
        URL jarUrl = connection.getJarFileURL();
        if (jarUrl.getProtocol().equals("file") && !jarUrl.getPath().contains("!/")) {
          scanFile(toFile(jarUrl));
        } else {
          connection.setUseCaches(false);
          try (JarFile jar = connection.getJarFile()) {
            scanJar(jar);
          }
        }
      }
    } catch (IOException ignored) {
      // A class loader skips an unreadable entry too.
    }
  }

  private static File toFile(URL url) {
    try {
      return new File(url.toURI());
    } catch (URISyntaxException | IllegalArgumentException e) {
      return new File(url.getPath());
    }
  }

  private void scanFile(File file) {
    try {
      Path path = file.getCanonicalFile().toPath();
      if (!scannedPaths.add(path)) {
        return;
      }
      if (Files.isDirectory(path)) {
        scanDirectory(path);
      } else {
        try (var jar = new JarFile(file, false)) {
          scanJar(jar);
        }
      }
    } catch (IOException ignored) {
      // A class loader skips a missing or unreadable entry too.
    }
  }

  private void scanJar(JarFile jar) throws IOException {
    for (ZipEntry entry : Collections.list(jar.entries())) {
      if (isCandidate(entry.getName())) {
        try (InputStream stream = jar.getInputStream(entry)) {
          addIfMatching(entry.getName(), stream.readAllBytes());
        }
      }
    }
  }

  private void scanDirectory(Path root) throws IOException {
    for (Path entry : listEntries(root)) {
      scanTree(root, entry);
    }
  }

  /** Searches breadth-first, and follows symbolic links as a class loader does. */
  private void scanTree(Path root, Path start) throws IOException {
    Queue<Path> pendingPaths = new ArrayDeque<>(List.of(start));
    int unrelatedCount = 0;
    while (!pendingPaths.isEmpty() && unrelatedCount++ < MAX_UNRELATED_ENTRIES) {
      Path path = pendingPaths.remove();
      String fileName = root.relativize(path).toString().replace(File.separatorChar, '/');
      if (isCandidate(fileName) && Files.isRegularFile(path) && Files.isReadable(path)) {
        byte[] classFile = Files.readAllBytes(path);
        if (hasNameConstant(classFile, toClassName(fileName))) {
          addIfMatching(fileName, classFile);
          unrelatedCount = 0;
        }
      } else if (!LIBRARY_PATH.matcher(fileName + "/").lookingAt() && Files.isDirectory(path)) {
        pendingPaths.addAll(listEntries(path));
      }
    }
  }

  /** Returns the entries that have the name of a package or a class file, in sorted order. */
  private static List<Path> listEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(
              entry -> PACKAGE_OR_CLASS_FILE.matcher(String.valueOf(entry.getFileName())).matches())
          .sorted()
          .toList();
    } catch (IOException | UncheckedIOException e) {
      // A class loader skips an unreadable directory too.
      return List.of();
    }
  }

  /** Is false for a copy in another directory, which no loader accepts under that path. */
  private static boolean hasNameConstant(byte[] classFile, String className) throws IOException {
    var constant = new ByteArrayOutputStream();
    new DataOutputStream(constant).writeUTF(className);
    return new String(classFile, ISO_8859_1).contains(constant.toString(ISO_8859_1));
  }

  private static String toClassName(String fileName) {
    return fileName.substring(0, fileName.length() - CLASS_SUFFIX.length());
  }

  private static boolean isCandidate(String fileName) {
    return fileName.endsWith(CLASS_SUFFIX) && !LIBRARY_PATH.matcher(fileName).lookingAt();
  }

  private void addIfMatching(String fileName, byte[] classFile) {
    if (new String(classFile, ISO_8859_1).contains(text)) {
      names.add(toClassName(fileName));
    }
  }
}
