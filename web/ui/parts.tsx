/** The small parts that both pages are made of. */
import type { ComponentChildren } from "preact";
import { useEffect, useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { useText, type Key } from "./text.tsx";

/** After this long, a wait is explained. */
const SLOW_MS = 8000;

const ICONS = {
  ballot: "M3 14h18v7H3zM7 14V3h10v11M9.5 8.5l2 2 3-4M9 17.5h6",
  good: "M4.5 12.5l5 5L19.5 7",
  info: "M12 3a9 9 0 100 18 9 9 0 000-18M12 11v5M12 8v.01",
  warn: "M12 3.5L2.5 20h19zM12 10v4M12 17v.01",
  bad: "M12 3a9 9 0 100 18 9 9 0 000-18M12 7.5v5.5M12 16.5v.01",
  lock: "M5 11h14v10H5zM8 11V7a4 4 0 018 0v4",
  receipt: "M6 3h12v18l-3-2-3 2-3-2-3 2zM9.5 8h5M9.5 12h5",
  eye: "M2 12s3.5-7 10-7 10 7 10 7-3.5 7-10 7S2 12 2 12M12 9a3 3 0 100 6 3 3 0 000-6",
  clock: "M12 3a9 9 0 100 18 9 9 0 000-18M12 7v5l3 2",
  up: "M6 15l6-6 6 6",
  down: "M6 9l6 6 6-6",
  cross: "M7 7l10 10M17 7L7 17",
};

export type IconName = keyof typeof ICONS;
export type Tone = "good" | "info" | "warn" | "bad";

export function Icon({ name }: { name: IconName }) {
  return (
    <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d={ICONS[name]} />
    </svg>
  );
}

/** A screen's heading. It takes the focus and names the tab, so that a screen reader says where the reader is. */
export function Heading({ children }: { children: ComponentChildren }) {
  const heading = useRef<HTMLHeadingElement>(null);
  useLayoutEffect(() => {
    heading.current?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, []);
  useLayoutEffect(() => {
    document.title = heading.current?.textContent ?? "";
  });
  return (
    <h1 ref={heading} tabIndex={-1}>
      {children}
    </h1>
  );
}

export function Notice({ tone, title, children }: { tone: Tone; title?: string; children?: ComponentChildren }) {
  return (
    <div class={`notice ${tone}`} role={tone === "bad" ? "alert" : undefined}>
      <Icon name={tone} />
      <div class="stack tight">
        {title && <strong>{title}</strong>}
        {children}
      </div>
    </div>
  );
}

export function Progress({ label, steps, current }: { label: Key; steps: readonly Key[]; current: Key }) {
  const { t } = useText();
  return (
    <ol class="steps" aria-label={t(label)}>
      {steps.map((step, i) => (
        <li
          key={step}
          class={i < steps.indexOf(current) ? "done" : ""}
          aria-current={step === current ? "step" : undefined}
        >
          <span>{t(step)}</span>
        </li>
      ))}
    </ol>
  );
}

/** Shows that the page is at work, and says so if that takes long. */
export function Busy({ label }: { label: Key }) {
  const { t } = useText();
  const [slow, setSlow] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setSlow(true), SLOW_MS);
    return () => clearTimeout(timer);
  }, []);
  return (
    <div class="stack tight">
      <p class="busy">{t(label)}</p>
      <div role="status">{slow && <Notice tone="warn">{t("slow")}</Notice>}</div>
    </div>
  );
}

/** Shows a code, hash or fingerprint, which runs left to right in every language. */
export function Code({ children }: { children: string }) {
  return (
    <code dir="ltr" translate={false}>
      {children}
    </code>
  );
}

export function Fact({ label, wide, children }: { label: Key; wide?: boolean; children: ComponentChildren }) {
  return (
    <div class={wide ? "wide" : undefined}>
      <dt>{useText().t(label)}</dt>
      <dd>{children}</dd>
    </div>
  );
}

export function Disclosure({ title, children }: { title: Key; children: ComponentChildren }) {
  return (
    <details>
      <summary>{useText().t(title)}</summary>
      <div class="stack">{children}</div>
    </details>
  );
}

interface FormProps {
  onSubmit: () => void;
  children: ComponentChildren;
}

/** A form that goes nowhere. After each try, its first wrong field takes the focus. */
export function Form({ onSubmit, children }: FormProps) {
  const form = useRef<HTMLFormElement>(null);
  const [tries, setTries] = useState(0);
  useLayoutEffect(() => form.current?.querySelector<HTMLElement>("[aria-invalid=true]")?.focus(), [tries]);
  function submit(event: Event) {
    event.preventDefault();
    onSubmit();
    setTries(tries + 1);
  }
  return (
    <form class="stack" ref={form} onSubmit={submit} noValidate>
      {children}
    </form>
  );
}

interface FieldProps {
  label: string;
  value: string;
  onInput: (value: string) => void;
  hint?: Key;
  error?: Key;
  success?: Key;
  lines?: number;
}

/** A field for a code or an address. The browser neither remembers nor corrects what is typed. */
export function Field({ label, value, onInput, hint, error, success, lines }: FieldProps) {
  const { t } = useText();
  const id = useId();
  function submitAtEnter(event: KeyboardEvent) {
    if (lines || event.key !== "Enter" || event.isComposing) return;
    event.preventDefault();
    (event.currentTarget as HTMLTextAreaElement).form?.querySelector("button")?.click();
  }
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <textarea
        id={id}
        class={lines ? undefined : "line"}
        rows={lines ?? 2}
        value={value}
        dir="ltr"
        autocomplete="off"
        autocorrect="off"
        autocapitalize="off"
        spellcheck={false}
        aria-invalid={!!error}
        aria-describedby={`${id}-note`}
        onInput={(event) => onInput(event.currentTarget.value)}
        onKeyDown={submitAtEnter}
      />
      <div id={`${id}-note`} role="status">
        {error ? (
          <p class="error">{t(error)}</p>
        ) : success ? (
          <p class="success">
            <Icon name="good" /> {t(success)}
          </p>
        ) : (
          hint && <p class="muted">{t(hint)}</p>
        )}
      </div>
    </div>
  );
}

/** Takes a small text file, chosen or pasted. */
export function FileForm({ limit, onText }: { limit: number; onText: (text: string) => void }) {
  const { t } = useText();
  const id = useId();
  const [text, setText] = useState("");
  const [tooLarge, setTooLarge] = useState(false);
  async function read(file?: File) {
    setTooLarge(!!file && file.size > limit);
    if (!file || file.size > limit) return;
    const content = await file.text();
    setText(content);
    onText(content);
  }
  return (
    <Form onSubmit={() => onText(text)}>
      <div class="field">
        <label for={id}>{t("chooseFile")}</label>
        <input id={id} type="file" onChange={(event) => void read(event.currentTarget.files?.[0])} />
        {tooLarge && <Notice tone="bad">{t("fileTooLarge")}</Notice>}
      </div>
      <Field label={t("orPaste")} value={text} onInput={setText} lines={3} />
      <div class="actions">
        <button class="button primary">{t("check")}</button>
      </div>
    </Form>
  );
}

/** Has the browser save a text as a file. */
export function download(name: string, text: string): void {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Runs a task for as long as the component and `inputs` last. A task that is cut short is no failure. */
export function useTask(
  task: (signal: AbortSignal) => Promise<void>,
  onError: (error: unknown) => void,
  inputs: readonly unknown[],
): void {
  useLayoutEffect(() => {
    const life = new AbortController();
    task(life.signal).catch((error: unknown) => {
      if (!life.signal.aborted) onError(error);
    });
    return () => life.abort();
  }, inputs);
}
