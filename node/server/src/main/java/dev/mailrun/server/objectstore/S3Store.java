package dev.mailrun.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.builder.Xml;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of an S3 bucket, addressed by path. It contacts no host but its endpoint, and follows no
 * redirection. The signature covers each body, so the server refuses a damaged upload.
 */
public final class S3Store implements ObjectStore {
  private static final int MAX_ATTEMPTS = 3;
  private static final int MAX_RESPONSE_BYTES = 256 << 20;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w{1,64})</Code>");

  /**
   * Where the objects are.
   *
   * @param prefix empty, or ending with a slash
   * @param timeout that of one request, with both its bodies
   */
  public record Settings(
      URI endpoint,
      String region,
      String bucket,
      String prefix,
      String accessKeyId,
      String secretAccessKey,
      Duration timeout) {
    @Override
    public String toString() {
      return "s3://" + bucket + "/" + prefix;
    }
  }

  private final Settings settings;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Client client;

  public S3Store(Settings settings) {
    this.settings = settings;
    client =
        Client.s3()
            .region(settings.region())
            .accessKey(settings.accessKeyId())
            .secretKey(settings.secretAccessKey())
            .baseUrlFactory((_, _) -> settings.endpoint().toString())
            .httpClient((url, method, headers, body, _, _) -> exchange(url, method, headers, body))
            .retryMaxAttempts(MAX_ATTEMPTS)
            .retryInitialInterval(200, MILLISECONDS)
            .build();
  }

  /** The library's own transport has no timeout for an upload that the server does not read. */
  private ResponseInputStream exchange(
      URL url, String method, Map<String, String> headers, byte @Nullable [] body)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url.toString()))
            .method(
                method, HttpRequest.BodyPublishers.ofByteArray(body == null ? new byte[0] : body));
    headers.forEach(
        (name, value) -> {
          if (!name.equalsIgnoreCase("host") && !name.equalsIgnoreCase("content-length")) {
            request.header(name, value);
          }
        });
    Future<HttpResponse<byte[]>> pending =
        http.sendAsync(
            request.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
    try {
      HttpResponse<byte[]> response = pending.get(settings.timeout().toMillis(), MILLISECONDS);
      var content = new ByteArrayInputStream(response.body());
      return new ResponseInputStream(
          content, response.statusCode(), response.headers().map(), content);
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new IOException("no answer within " + settings.timeout().toMillis() + " ms", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      pending.cancel(true);
    }
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    execute(
        "PUT " + name,
        createRequest(name)
            .method(HttpMethod.PUT)
            // A bucket with a default Object Lock retention refuses an upload without it.
            .header("Content-MD5", computeMd5(content))
            .requestBody(content));
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    try {
      return execute("GET " + name, createRequest(name));
    } catch (MissingKeyException e) {
      return null;
    }
  }

  @Override
  public List<String> listObjects(String directory, int maxCount) throws IOException {
    List<String> names = new ArrayList<>();
    String keyPrefix = settings.prefix() + directory + "/";
    List<String> tokens = List.of();
    do {
      Request request =
          client
              .path(settings.bucket())
              .query("list-type", "2")
              .query("prefix", keyPrefix)
              .query("max-keys", String.valueOf(Math.min(MAX_BATCH_SIZE, maxCount - names.size())));
      tokens.forEach(token -> request.query("continuation-token", token));
      XmlElement page = executeForXml("LIST " + directory, request, "ListBucketResult");
      for (XmlElement object : page.childrenWithName("Contents")) {
        for (String key : listContents(object, "Key")) {
          if (key.startsWith(keyPrefix)) {
            names.add(key.substring(settings.prefix().length()));
          }
        }
      }
      boolean isTruncated = listContents(page, "IsTruncated").contains("true");
      tokens = isTruncated ? listContents(page, "NextContinuationToken") : List.of();
      if (isTruncated && tokens.isEmpty()) {
        throw new IOException(
            describeFailure(
                "LIST " + directory,
                "a truncated page has no NextContinuationToken; the server must support ListObjectsV2"));
      }
    } while (!tokens.isEmpty() && names.size() < maxCount);
    return names;
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    if (names.isEmpty()) {
      return;
    }
    Xml document = Xml.create("Delete");
    document.element("Quiet").content("true");
    names.forEach(
        name -> document.element("Object").element("Key").content(settings.prefix() + name));
    byte[] body = document.toString().getBytes(UTF_8);
    Request request =
        client
            .path(settings.bucket())
            .query("delete")
            .method(HttpMethod.POST)
            .header("Content-MD5", computeMd5(body))
            .requestBody(body);
    String operation = "DELETE " + names.getFirst();
    // S3 reports the failures of single keys with status 200.
    List<XmlElement> errors =
        executeForXml(operation, request, "DeleteResult").childrenWithName("Error");
    if (!errors.isEmpty()) {
      throw new IOException(describeFailure(operation, listContents(errors.getFirst(), "Code")));
    }
  }

  private Request createRequest(String name) {
    return client.path(settings.bucket(), settings.prefix() + name);
  }

  private XmlElement executeForXml(String operation, Request request, String expectedName)
      throws IOException {
    String failure = describeFailure(operation, "the answer is no " + expectedName);
    try {
      XmlElement document = XmlElement.parse(new String(execute(operation, request), UTF_8));
      if (!expectedName.equals(document.name())) {
        throw new IOException(failure);
      }
      return document;
    } catch (RuntimeException | StackOverflowError e) {
      // The parser is recursive, and reports some malformed entities by an index out of bounds.
      throw new IOException(failure, e);
    }
  }

  private byte[] execute(String operation, Request request) throws IOException {
    int status;
    byte[] body;
    try (ResponseInputStream response = request.responseInputStream()) {
      status = response.statusCode();
      body = response.readAllBytes();
    } catch (RuntimeException e) {
      // The library wraps the IOException of the last attempt.
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IOException(describeFailure(operation, String.valueOf(cause.getMessage())), e);
    }
    if (status == 200) {
      return body;
    }
    // The rest of an error's body may repeat the access key.
    Matcher matcher = ERROR_CODE.matcher(new String(body, UTF_8));
    String code = matcher.find() ? matcher.group(1) : "";
    String failure = describeFailure(operation, ("status " + status + " " + code).strip());
    throw code.equals("NoSuchKey") ? new MissingKeyException(failure) : new IOException(failure);
  }

  private String describeFailure(String operation, Object cause) {
    return operation + " failed at " + settings + ": " + cause;
  }

  private static List<String> listContents(XmlElement parent, String name) {
    return parent.childrenWithName(name).stream().map(XmlElement::content).toList();
  }

  private static String computeMd5(byte[] body) {
    try {
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(body));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(
          "The JDK lacks MD5, which the header Content-MD5 requires", e);
    }
  }

  private static final class MissingKeyException extends IOException {
    private static final long serialVersionUID = 1;

    MissingKeyException(String message) {
      super(message);
    }
  }
}
