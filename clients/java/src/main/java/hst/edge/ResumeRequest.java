package hst.edge;

import java.time.Duration;

/**
 * The state of a session whose connection has failed, from which the application decides whether to resume.
 *
 * @param finalOffset the gateway has exactly the written bytes before this offset
 * @param unsavedSize the number of written bytes from {@code finalOffset} on, which a resume sends
 * @param unsavedAge the time since the first of those bytes was written, or zero without any
 */
public record ResumeRequest(long finalOffset, long unsavedSize, Duration unsavedAge) {}
