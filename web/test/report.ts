/** Shapes a run's output for a reader who sees only its end, as in CI. */
import { resolve } from "node:path";
import { Readable } from "node:stream";
import { spec, type TestEvent } from "node:test/reporters";

/** A message can hold a page's whole text, which the report above has already given. */
const MESSAGE_LENGTH = 600;

function messages(error: unknown): string[] {
  if (!(error instanceof Error)) return typeof error === "string" ? [error] : [];
  const place = /[\w/]+\.test\.ts:\d+/.exec(error.stack ?? "")?.[0];
  const own = error.message.replace(/\s+/g, " ").slice(0, MESSAGE_LENGTH) + (place ? ` (${place})` : "");
  return [own, ...messages(error.cause)];
}

/** Gives the usual report, with one line for each failure that a `todo` expects, and then each real failure in short. */
export async function* report(events: AsyncIterable<TestEvent>, onFailure: () => void): AsyncGenerator<string> {
  const failures: string[] = [];
  /** The end of what each file has complained of. It alone tells why a file failed as a whole. */
  const said = new Map<string, string>();
  async function* sorted(): AsyncGenerator<TestEvent> {
    for await (const event of events) {
      if (event.type === "test:stderr") {
        const file = resolve(event.data.file);
        said.set(file, `${said.get(file) ?? ""}${event.data.message}`.slice(-2 * MESSAGE_LENGTH));
      }
      if (event.type !== "test:fail") {
        yield event;
        continue;
      }
      const { todo, name, file = "", details } = event.data;
      if (todo) {
        const data = {
          ...event.data,
          todo: `fails, as expected: ${todo}`,
          details: { duration_ms: details.duration_ms },
        };
        yield { type: "test:pass", data };
      } else {
        onFailure();
        const why = resolve(name) === file ? [said.get(file)] : [];
        failures.push([`FAILED in ${file}: ${name}`, ...messages(details.error.cause), ...why].join("\n  "));
        yield event;
      }
    }
  }
  for await (const text of Readable.from(sorted()).compose(new spec())) yield String(text);
  for (const failure of failures) yield `\n${failure}\n`;
}
