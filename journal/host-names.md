# Resolving host names

## Problem

The JDK caches an address for 30 s and a failure for 10 s. A container returns under its name at a new address
within seconds, takes its leaderships back, and is unreachable for everyone who has cached the old one.

## Options

| Option | Why not |
|---|---|
| Set `networkaddress.cache.ttl` | It is global to the JVM, so the SDK would change its application's behaviour |
| Call `getaddrinfo` | The foreign function API is a preview in Java 21, which the SDK supports |
| Only Netty's DNS resolver | It lacks the system's other sources, and falls back to public name servers |
| **The hosts file, then Netty's resolver on the servers of `resolv.conf`, then the JDK** | Chosen, and the only one built |

## Result

One of three nodes was killed and returned at another loopback address, with names in a hosts file. One
sequential HTTP sender ran for 27 s, once on each version. On 7311692, 320 starts succeeded and 6 failed, with a
timeout of 3 s. Now 1,434 succeeded and none failed. Name servers are tested only against a mock, in `HostResolverTest`.
