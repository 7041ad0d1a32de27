package dev.mailrun.cli.process;

import dev.mailrun.server.security.CredentialsDirectory;
import dev.mailrun.server.security.TokenTable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code mailrun credentials}. It prints file names, and never a secret. */
@Command(description = "Generate the certificates and access tokens of a cluster.")
public final class CredentialsCommand {
  private static final String COPY_NOTICE =
      "Copy %s to every node and gateway. They load it within seconds.%n";

  @Spec private CommandSpec spec = CommandSpec.create();

  static final class CertificateOptions {
    @Option(
        names = "--hosts",
        split = "\\s*,\\s*",
        splitSynopsisLabel = ",",
        paramLabel = "HOST",
        description =
            "The names, wildcards and IP addresses in the URLs of HTTPS clients. Loopback is"
                + " always included, and nodes and the SDK need no entry.")
    private List<String> hosts = List.of();

    @Option(
        names = "--validity",
        paramLabel = "DURATION",
        description = "The lifetime of the node certificate. Default: 825d.")
    private Duration validity = CredentialsDirectory.DEFAULT_VALIDITY;
  }

  @Command(name = "create", description = "Create a CA, the node certificate and four tokens.")
  void createCredentials(
      @Parameters(paramLabel = "DIR", description = "A new or empty directory.") Path directory,
      @Mixin CertificateOptions certificate)
      throws IOException, GeneralSecurityException {
    var credentials = new CredentialsDirectory(directory);
    credentials.generate(certificate.hosts, certificate.validity);
    print(
        """
        For every node (mailrun server --credentials):  %s
        For every client (--ca-file):                   %s
        Access tokens (--token-file):                   %s
        Keep ca.key off the nodes; it is needed only to renew the certificate.
        """,
        credentials.getNodeDirectory(),
        credentials.getCaFile(),
        credentials.getTokenFile("{admin,send,worker,read}"));
  }

  @Command(name = "add-token", description = "Create another access token.")
  void addToken(
      @Parameters(paramLabel = "DIR") Path directory,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--rights",
              required = true,
              paramLabel = "LIST",
              description =
                  "One or more of send, worker, read, operate, metrics and admin, separated by commas.")
          String permissions,
      @Option(
              names = "--prefix",
              paramLabel = "PREFIX",
              description =
                  "Confine the token to run IDs, keys, workflows and limit names that start with PREFIX.")
          @Nullable String prefix)
      throws IOException {
    var credentials = new CredentialsDirectory(directory);
    credentials.addToken(name, TokenTable.parsePermissions(permissions), prefix);
    print("Wrote %s%n", credentials.getTokenFile(name));
    print(COPY_NOTICE, credentials.getNodeDirectory());
  }

  @Command(name = "renew", description = "Replace the node certificate; list all hosts again.")
  void renewCertificate(
      @Parameters(paramLabel = "DIR") Path directory, @Mixin CertificateOptions certificate)
      throws IOException, GeneralSecurityException {
    var credentials = new CredentialsDirectory(directory);
    credentials.renewCertificate(certificate.hosts, certificate.validity);
    print(COPY_NOTICE, credentials.getNodeDirectory());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void print(String format, Object... arguments) {
    spec.commandLine().getOut().printf(format, arguments).flush();
  }
}
