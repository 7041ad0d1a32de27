mailrun:
  addresses: 127.0.0.1:7421
server:
  # The example has no authentication.
  address: 127.0.0.1
spring:
  mvc.problemdetails.enabled: true
  # A request for a change of address blocks its thread until the reply.
  threads.virtual.enabled: true
management:
  endpoints.web.exposure.include: health, metrics
  endpoint.health.show-details: always
