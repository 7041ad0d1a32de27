package dev.mailrun.transport.netty;

import io.netty.resolver.HostsFileEntries;
import io.netty.resolver.HostsFileParser;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.DnsNameResolverChannelStrategy;
import io.netty.resolver.dns.UnixResolverDnsServerAddressStreamProvider;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves host names without a cache. The JDK keeps an address for 30 s and a failure for 10 s,
 * but a container's name vanishes and returns with another address within seconds, and a library
 * may not change that setting for its application.
 *
 * <p>It reads the hosts file, and then asks the name servers. A name that neither knows goes to the
 * JDK, which also has the system's other sources, such as mDNS and a VPN's resolver.
 */
final class HostResolver {
  private static final long QUERY_TIMEOUT_MILLIS = 1_000;
  private static final long LOOKUP_TIMEOUT_MILLIS = 1_500;
  private static final Logger LOG = LoggerFactory.getLogger(HostResolver.class);

  /** A blocking lookup. */
  interface Lookup {
    InetAddress resolve(String host) throws UnknownHostException;
  }

  private final NettyEventLoop loop;
  private final File hostsFile;
  private final @Nullable File resolverConfigFile;
  private final Lookup fallback;

  HostResolver(
      NettyEventLoop loop, File hostsFile, @Nullable File resolverConfigFile, Lookup fallback) {
    this.loop = loop;
    this.hostsFile = hostsFile;
    this.resolverConfigFile = resolverConfigFile;
    this.fallback = fallback;
  }

  /** As in the JDK, the system property {@code jdk.net.hosts.file} replaces all other sources. */
  static HostResolver createDefault(NettyEventLoop loop) {
    String hostsPath = System.getProperty("jdk.net.hosts.file");
    return hostsPath != null
        ? new HostResolver(loop, new File(hostsPath), null, InetAddress::getByName)
        : new HostResolver(
            loop, new File("/etc/hosts"), new File("/etc/resolv.conf"), InetAddress::getByName);
  }

  /** Blocks, so it must not be called on the loop. */
  InetAddress resolve(String host) throws UnknownHostException {
    InetAddress address = null;
    try {
      address = readHostsFile(host);
      if (address == null && resolverConfigFile != null) {
        address = queryNameServers(resolverConfigFile, host);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("Cannot use the system's resolver files for {}", host, e);
    }
    return address != null ? address : fallback.resolve(host);
  }

  private @Nullable InetAddress readHostsFile(String host) throws IOException {
    HostsFileEntries entries = HostsFileParser.parse(hostsFile);
    String name = host.toLowerCase(Locale.ROOT);
    InetAddress ipv4 = entries.inet4Entries().get(name);
    InetAddress ipv6 = entries.inet6Entries().get(name);
    return ipv4 == null || (ipv6 != null && NetUtil.isIpV6AddressesPreferred()) ? ipv6 : ipv4;
  }

  /** Each lookup has its own resolver, and so an empty cache. */
  private @Nullable InetAddress queryNameServers(File configFile, String host) throws IOException {
    try (DnsNameResolver resolver =
        new DnsNameResolverBuilder(loop.getGroup().next())
            // Netty's default would use public servers if the system has none.
            .nameServerProvider(new UnixResolverDnsServerAddressStreamProvider(configFile))
            .datagramChannelType(loop.getDatagramChannelClass())
            .datagramChannelStrategy(DnsNameResolverChannelStrategy.ChannelPerResolution)
            .socketChannelType(loop.getSocketChannelClass())
            .hostsFileEntriesResolver((name, types) -> null)
            .queryTimeoutMillis(QUERY_TIMEOUT_MILLIS)
            .build()) {
      Future<InetAddress> lookup = resolver.resolve(host);
      lookup.awaitUninterruptibly(LOOKUP_TIMEOUT_MILLIS);
      return lookup.getNow();
    }
  }
}
