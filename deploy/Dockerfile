# The build context is a directory that has exactly one release archive:
#   make dist && docker build --file deploy/Dockerfile --tag mailrun:VERSION dist
FROM eclipse-temurin:25-jdk

# An AOT cache is valid only for the JDK and the jar files of its training, so it is created here.
RUN --mount=type=bind,target=/context \
    mkdir /opt/mailrun \
    && tar --extract --gzip --file /context/mailrun-*.tar.gz --directory /opt/mailrun \
        --strip-components=1 --no-same-owner --exclude='mailrun-*/maven' \
    && /opt/mailrun/lib/create-aot-cache \
    && chmod -R a+rX /opt/mailrun

RUN groupadd --gid 10001 mailrun \
    && useradd --uid 10001 --gid 10001 --create-home mailrun \
    && install --directory --owner 10001 --group 10001 /var/lib/mailrun

ENV PATH=/opt/mailrun/bin:$PATH
# Kubernetes can verify runAsNonRoot only for a numeric user.
USER 10001:10001
WORKDIR /var/lib/mailrun
EXPOSE 7420 7421 7422
ENTRYPOINT ["mailrun"]
CMD ["--help"]
