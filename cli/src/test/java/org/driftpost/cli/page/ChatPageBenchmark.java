package org.driftpost.cli.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.envelope.Envelope;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Times the page on a usual and on a large phone, with the browser's CPU slowed. Only {@code
 * -Dtest.compiler.level=4 -Dtest=ChatPageBenchmark} runs it. All messages are in one conversation,
 * which is the worst case.
 */
class ChatPageBenchmark extends PageFixture {
  private static final int CPU_SLOWDOWN = 4;
  private static final int RUN_COUNT = 7;
  private static final int BATCH_MESSAGE_COUNT = 500;
  private static final byte[] TEXT =
      "The road to the east villages is open again, so the truck leaves at seven.".getBytes(UTF_8);
  private static final String SCRIPT_PRELUDE =
      """
      const done = arguments[0];
      const find = (selector) => document.querySelector(selector);
      const shows = (selector, text) => [...document.querySelectorAll(selector)].some((element) => element.textContent.includes(text));
      const type = (selector, text) => { find(selector).value = text; find(selector).dispatchEvent(new Event('input')); };
      const waitForFrame = () => new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
      const waitUntil = async (condition) => { while (!condition()) await waitForFrame(); await waitForFrame(); };
      const time = async (action, condition) => { const start = performance.now(); action(); await waitUntil(condition); return performance.now() - start; };
      const goHome = async () => { if (find('#screen h1')) history.back(); await waitUntil(() => !find('#screen h1')); };
      const openChat = () => time(() => find('.row').click(), () => find('.message'));
      const listFrameMillis = async (selector, pixels) => {
        const durations = [];
        for (let last = await new Promise(requestAnimationFrame); durations.length < 300; ) {
          find(selector).scrollTop += pixels;
          const now = await new Promise(requestAnimationFrame);
          durations.push(now - last);
          last = now;
        }
        return durations;
      };
      """;

  @ParameterizedTest
  @CsvSource({"40, 2000", "4000, 100000"})
  void measurePage(int contactCount, int messageCount) throws Exception {
    TestPhone phone = createPhone(contactCount, messageCount);
    page.open(phone);
    page.getBrowser().manage().timeouts().scriptTimeout(Duration.ofMinutes(5));
    page.getBrowser()
        .executeCdpCommand("Emulation.setCPUThrottlingRate", Map.of("rate", CPU_SLOWDOWN));
    System.out.printf("%d contacts, %d messages (milliseconds)%n", contactCount, messageCount);

    printMedian(
        "Load the list",
        page::reload,
        "await waitUntil(() => find('.row')); return performance.now();");
    printMedian(
        "Search",
        () -> {},
        """
        const millis = await time(() => type('[name=search]', '39 work'), () => shows('.row', 'Worker 39'));
        type('[name=search]', '');
        return millis;
        """);
    printFrames("Scroll the list", "return listFrameMillis('.viewport', 60);");
    runScript("find('.viewport').scrollTop = 0; await waitUntil(() => shows('.row', 'Clinic'));");
    printMedian("Open the conversation", () -> {}, "await goHome(); return openChat();");
    printFrames("Scroll through unread messages", "return listFrameMillis('.history', 60);");
    printMedian(
        "Send",
        () -> {},
        """
        const text = `${Math.random()}`;
        await waitUntil(() => !find('[name=text]').value);
        return time(() => { type('[name=text]', text); find('#send').click(); }, () => shows('.text', text));
        """);
    printFrames("Scroll back", "return listFrameMillis('.history', -60);");
    System.out.println(
        "  Elements: " + page.runScript("return document.querySelectorAll('*').length"));
  }

  private TestPhone createPhone(int contactCount, int messageCount) throws Exception {
    TestPhone phone =
        startPhone("Nurse", TestNode.create(root, "nurse", "--storage-bytes=128000000"));
    TestPhone clinic =
        startPhone("Clinic", TestNode.create(root, "clinic", "--storage-bytes=128000000"));
    phone.connectTo(clinic);
    phone.run(
        node ->
            node.getMessenger()
                .runBatch(
                    () ->
                        IntStream.range(1, contactCount)
                            .forEach(
                                index -> node.getMessenger().createInvitation("Worker " + index))));
    for (int sentCount = 0; sentCount < messageCount; sentCount += BATCH_MESSAGE_COUNT) {
      clinic.run(
          node ->
              node.getMessenger()
                  .runBatch(
                      () ->
                          IntStream.range(0, BATCH_MESSAGE_COUNT)
                              .forEach(
                                  index ->
                                      node.getMessenger()
                                          .send("Nurse", TEXT, Envelope.MAX_TTL_SECONDS, null))));
      clinic.meet(phone);
    }
    assertThat(phone.getUnreadCount()).isEqualTo(messageCount);
    return phone;
  }

  private Object runScript(String body) {
    return page.getBrowser()
        .executeAsyncScript(SCRIPT_PRELUDE + "(async () => {" + body + "})().then(done);");
  }

  private void printMedian(String operation, Runnable setUp, String script) {
    double[] millis = new double[RUN_COUNT];
    for (int run = 0; run < RUN_COUNT; run++) {
      setUp.run();
      millis[run] = ((Number) runScript(script)).doubleValue();
    }
    Arrays.sort(millis);
    System.out.printf(
        "  %s: median %.0f, max %.0f%n", operation, millis[RUN_COUNT / 2], millis[RUN_COUNT - 1]);
  }

  private void printFrames(String operation, String script) {
    double[] millis =
        ((List<?>) runScript(script))
            .stream().mapToDouble(value -> ((Number) value).doubleValue()).sorted().toArray();
    System.out.printf(
        "  %s: frame median %.0f, p95 %.0f, max %.0f%n",
        operation,
        millis[millis.length / 2],
        millis[millis.length * 95 / 100],
        millis[millis.length - 1]);
  }
}
