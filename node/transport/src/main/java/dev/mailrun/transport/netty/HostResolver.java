package dev.mailrun.transport.netty;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.resolver.HostsFileEntriesProvider;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.DnsNameResolverChannelStrategy;
import io.netty.resolver.dns.DnsServerAddressStream;
import io.netty.resolver.dns.SingletonDnsServerAddressStreamProvider;
import io.netty.resolver.dns.UnixResolverDnsServerAddressStreamProvider;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.LinkedBlockingQueue;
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

  /** A silent name server delays each lookup by this much, and a peer link needs two lookups. */
  private static final long NEXT_SERVER_DELAY_MILLIS = 200;

  private static final int MAX_NAME_SERVERS = 3;
  private static final Logger LOG = LoggerFactory.getLogger(HostResolver.class);

  /** A blocking lookup. */
  interface Lookup {
    InetAddress[] resolve(String host) throws UnknownHostException;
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
        ? new HostResolver(loop, new File(hostsPath), null, InetAddress::getAllByName)
        : new HostResolver(
            loop, new File("/etc/hosts"), new File("/etc/resolv.conf"), InetAddress::getAllByName);
  }

  /** Returns at least one address. It blocks, so it must not be called on the loop. */
  List<InetAddress> resolve(String host) throws UnknownHostException {
    List<InetAddress> addresses = List.of();
    try {
      addresses = readHostsFile(host);
      if (addresses.isEmpty() && resolverConfigFile != null) {
        addresses = queryNameServers(resolverConfigFile, host);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("Cannot use the system's resolver files for {}", host, e);
    }
    return addresses.isEmpty() ? List.of(fallback.resolve(host)) : addresses;
  }

  private List<InetAddress> readHostsFile(String host) throws IOException {
    HostsFileEntriesProvider entries = HostsFileEntriesProvider.parser().parse(hostsFile);
    String name = host.toLowerCase(Locale.ROOT);
    List<InetAddress> ipv4 = entries.ipv4Entries().getOrDefault(name, List.of());
    List<InetAddress> ipv6 = entries.ipv6Entries().getOrDefault(name, List.of());
    return ipv4.isEmpty() || (!ipv6.isEmpty() && NetUtil.isIpV6AddressesPreferred()) ? ipv6 : ipv4;
  }

  /** Asks the next server as soon as one has failed or is late, and takes the first answer. */
  private List<InetAddress> queryNameServers(File configFile, String host) throws IOException {
    // Netty's default would use public servers if the system has none.
    DnsServerAddressStream servers =
        new UnixResolverDnsServerAddressStreamProvider(configFile).nameServerAddressStream(host);
    int serverCount = servers == null ? 0 : Math.min(servers.size(), MAX_NAME_SERVERS);
    var resolvers = new ArrayList<DnsNameResolver>();
    var answers = new LinkedBlockingQueue<List<InetAddress>>();
    try {
      for (int failureCount = 0; failureCount < serverCount; ) {
        if (resolvers.size() < serverCount) {
          DnsNameResolver resolver = createResolver(requireNonNull(servers).next());
          resolvers.add(resolver);
          Future<List<InetAddress>> lookup = resolver.resolveAll(host);
          lookup.addListener(done -> answers.add(lookup.isSuccess() ? lookup.getNow() : List.of()));
        }
        boolean isLast = resolvers.size() == serverCount;
        List<InetAddress> answer =
            answers.poll(isLast ? LOOKUP_TIMEOUT_MILLIS : NEXT_SERVER_DELAY_MILLIS, MILLISECONDS);
        if (answer != null && !answer.isEmpty()) {
          return answer;
        }
        if (answer == null && isLast) {
          break;
        }
        failureCount += answer == null ? 0 : 1;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      resolvers.forEach(DnsNameResolver::close);
    }
    return List.of();
  }

  /** Each lookup has its own resolvers, and so empty caches. */
  private DnsNameResolver createResolver(InetSocketAddress server) {
    return new DnsNameResolverBuilder(loop.getGroup().next())
        .nameServerProvider(new SingletonDnsServerAddressStreamProvider(server))
        .datagramChannelType(loop.getDatagramChannelClass())
        .datagramChannelStrategy(DnsNameResolverChannelStrategy.ChannelPerResolution)
        .socketChannelType(loop.getSocketChannelClass())
        .hostsFileEntriesResolver((name, types) -> null)
        .queryTimeoutMillis(QUERY_TIMEOUT_MILLIS)
        .build();
  }
}
