package dev.mailrun.sdk.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;

/** Finds the classes of an application whose class files contain a text. It loads none of them. */
final class ClassPathScanner {
  private static final String CLASS_SUFFIX = ".class";

  /** The platform, Mailrun and its dependencies, none of which has an application's handlers. */
  private static final Pattern LIBRARY_PATH =
      Pattern.compile(
          "(META-INF|javax?|jdk|sun|kotlin|scala|dev/mailrun|com/fasterxml|com/google/(common|protobuf)"
              + "|io/(micrometer|netty|prometheus)|org/(bouncycastle|rocksdb|slf4j)|ch/qos|picocli|net/jpountz)/");

  private static final Pattern PACKAGE_SEGMENT =
      Pattern.compile("\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*");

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
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return directory.equals(root)
                    || PACKAGE_SEGMENT.matcher(String.valueOf(directory.getFileName())).matches()
                ? FileVisitResult.CONTINUE
                : FileVisitResult.SKIP_SUBTREE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            String fileName = root.relativize(file).toString().replace(File.separatorChar, '/');
            if (isCandidate(fileName) && Files.isReadable(file)) {
              addIfMatching(fileName, Files.readAllBytes(file));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  private static boolean isCandidate(String fileName) {
    return fileName.endsWith(CLASS_SUFFIX) && !LIBRARY_PATH.matcher(fileName).lookingAt();
  }

  private void addIfMatching(String fileName, byte[] classFile) {
    if (new String(classFile, ISO_8859_1).contains(text)) {
      names.add(fileName.substring(0, fileName.length() - CLASS_SUFFIX.length()));
    }
  }
}
