package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.logging.LoggingPreferences;

/** A headless Chromium from the PATH. Its actions wait until their element exists. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  /** Skips the calling test if Chromium is not installed, unless the variable CI is "true". */
  Browser(Path profileDirectory) throws IOException {
    Optional<File> browser = findProgram("chromium");
    Optional<File> driverProgram = findProgram("chromedriver");
    if (browser.isEmpty() || driverProgram.isEmpty()) {
      String message = "The console tests need chromium and chromedriver on the PATH";
      if ("true".equals(System.getenv("CI"))) {
        throw new AssertionError(message);
      }
      System.err.println("SKIPPED: " + message + " (Debian: apt install chromium chromium-driver)");
      assumeTrue(false, message);
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driverProgram.get()).build(),
            createOptions(profileDirectory).setBinary(browser.get()));
  }

  private static ChromeOptions createOptions(Path profileDirectory) throws IOException {
    var options = new ChromeOptions();
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--window-size=1360,1000",
        "--user-data-dir=" + Files.createDirectories(profileDirectory));
    if (Files.getAttribute(profileDirectory, "unix:uid").equals(0)) {
      // Chromium does not start as root with its sandbox.
      options.addArguments("--no-sandbox");
    }
    // The test cluster's certificate is from a CA that the test generated.
    options.setAcceptInsecureCerts(true);
    var logging = new LoggingPreferences();
    logging.enable(LogType.BROWSER, Level.WARNING);
    options.setCapability(ChromeOptions.LOGGING_PREFS, logging);
    return options;
  }

  static Optional<File> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }

  /** Loads {@code url} anew, even if only its fragment differs from the current one. */
  void openUrl(String url) {
    driver.get("about:blank");
    driver.get(url);
    // The driver reports no error for some failed navigations, such as one to a blocked port.
    assertThat(executeScript("return location.href"))
        .as("The location of %s", url)
        .asString()
        .startsWith("http");
  }

  /** Clicks the button, link or disclosure with {@code label} inside the first {@code scope}. */
  void clickLabel(String scope, String label) throws Exception {
    retryUntil(
        label + " is clicked",
        () -> {
          Optional<WebElement> target =
              findElement(scope).findElements(By.cssSelector("button, a, summary")).stream()
                  .filter(element -> element.getText().equals(label))
                  .findFirst();
          target.ifPresent(WebElement::click);
          return target.isPresent();
        });
  }

  void clickElement(String selector) throws Exception {
    retryUntil(
        selector + " is clicked",
        () -> {
          findElement(selector).click();
          return true;
        });
  }

  /** Types into the control that {@code selector} finds. In a select, that picks an option. */
  void typeText(String selector, CharSequence... keys) throws Exception {
    retryUntil(
        selector + " is filled",
        () -> {
          WebElement control = findElement(selector);
          if (!control.getTagName().equals("select")) {
            control.clear();
          }
          control.sendKeys(keys);
          return true;
        });
  }

  /** Sends each of {@code keys} to the element that has the focus at that moment. */
  void pressKeys(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  void waitForText(String selector, String expected) throws Exception {
    retryUntil(
        selector + " shows " + expected,
        () -> readTexts(selector).stream().anyMatch(text -> text.contains(expected)));
  }

  /** Returns the visible text of each match, with line breaks as spaces. */
  List<String> readTexts(String selector) {
    return driver.findElements(By.cssSelector(selector)).stream()
        .map(element -> element.getText().replace('\n', ' '))
        .toList();
  }

  Object executeScript(String script) {
    return driver.executeScript(script);
  }

  /** Returns script errors and policy violations since the last call, but not API refusals. */
  List<String> readProblems() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches(".*/(v1/|metrics).* Failed to load resource.*"))
        .toList();
  }

  void saveScreenshot(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(file, driver.getScreenshotAs(OutputType.BYTES));
  }

  /** Returns the markup of the containers that scroll sideways on a screen 360 pixels wide. */
  List<?> findOverflowsOnPhone(Path screenshotFile) throws IOException {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 1000, "deviceScaleFactor", 1, "mobile", false));
    try {
      saveScreenshot(screenshotFile);
      return (List<?>)
          executeScript(
              """
              return [...document.querySelectorAll('html, .card, dialog')]
                .filter((element) => element.scrollWidth > element.clientWidth)
                .map((element) => element.outerHTML.slice(0, 200));""");
    } finally {
      driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Override
  public void close() {
    driver.quit();
  }

  private WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** An element may be missing or be replaced at any time while the page is loading. */
  void retryUntil(String description, BooleanSupplier attempt) throws Exception {
    try {
      TestCluster.waitUntil(
          description,
          () -> {
            try {
              return attempt.getAsBoolean();
            } catch (WebDriverException e) {
              return false;
            }
          });
    } catch (AssertionError e) {
      throw new AssertionError("The page shows " + readTexts("body") + readProblems(), e);
    }
  }
}
