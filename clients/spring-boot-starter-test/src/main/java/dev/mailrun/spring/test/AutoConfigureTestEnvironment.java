package dev.mailrun.spring.test;

import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.spring.MailrunAutoConfiguration;
import dev.mailrun.testkit.TestEnvironment;
import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;

/**
 * Replaces the cluster and the worker by a {@link TestEnvironment} bean, in a {@code
 * SpringBootTest} or a test slice. The environment hosts the workflow beans, and the {@link
 * MailrunClient} bean is its client. It is reset before each test method.
 */
@Documented
@Inherited
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ImportAutoConfiguration({TestEnvironmentAutoConfiguration.class, MailrunAutoConfiguration.class})
public @interface AutoConfigureTestEnvironment {}
