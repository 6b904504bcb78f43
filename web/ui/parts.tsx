/** The small parts that both pages are made of. */
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef } from "preact/hooks";
import { guardTaps } from "./taps.ts";
import { useText, type Key } from "./text.tsx";
import { useElapsed } from "./watch.ts";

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
  list: "M10 6h11M10 12h11M10 18h11M4 6h.01M4 12h.01M4 18h.01",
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

/**
 * A screen's heading, which marks the arrival of a new screen. It guards against a stray tap, and takes the focus and
 * names the tab so that a screen reader says where the reader is.
 */
export function Heading({ children }: { children: ComponentChildren }) {
  const heading = useRef<HTMLHeadingElement>(null);
  useLayoutEffect(() => {
    heading.current?.focus({ preventScroll: true });
    scrollTo(0, 0);
    guardTaps();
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
  const slow = useElapsed(SLOW_MS);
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

export function Disclosure({ title, open, children }: { title: Key; open?: boolean; children: ComponentChildren }) {
  return (
    <details open={open}>
      <summary>{useText().t(title)}</summary>
      <div class="stack">{children}</div>
    </details>
  );
}

interface DialogProps {
  title: Key;
  /** Marks one that the reader did not open, so that a screen reader reads all of it out. */
  alert?: boolean;
  actions: ComponentChildren;
  onClose: () => void;
  children: ComponentChildren;
}

/** Asks a question over the page. The phone's Back and the Escape key close it. */
export function Dialog({ title, alert, actions, onClose, children }: DialogProps) {
  const dialog = useRef<HTMLDialogElement>(null);
  const id = useId();
  useLayoutEffect(() => {
    const opener = document.activeElement as HTMLElement | null;
    const element = dialog.current;
    element?.showModal();
    guardTaps();
    return () => {
      element?.close();
      opener?.focus({ preventScroll: true });
      guardTaps();
    };
  }, []);
  return (
    <dialog
      ref={dialog}
      aria-labelledby={id}
      onClose={() => dialog.current && onClose()} // A dialog that the page takes away was not closed by its reader.
      {...(alert && { role: "alertdialog", "aria-describedby": `${id}-text` })}
    >
      <h2 id={id} tabIndex={-1} autofocus>
        {useText().t(title)}
      </h2>
      <div id={`${id}-text`} class="stack tight" tabIndex={0}>
        {children}
      </div>
      <div class="actions">{actions}</div>
    </dialog>
  );
}

export function Action({ label, primary, onClick }: { label: Key; primary?: boolean; onClick: () => void }) {
  return (
    <button type="button" class={primary ? "button primary" : "button"} onClick={onClick}>
      {useText().t(label)}
    </button>
  );
}

/** A bar that is filled to a share from 0 to 1, and may have a mark at another. The figure stands beside it. */
export function Bar({ share, mark }: { share: number; mark?: number }) {
  return (
    <span class="bar" aria-hidden="true">
      <span class="fill" style={{ width: `${100 * share}%` }} />
      {mark !== undefined && <span class="mark" style={{ insetInlineStart: `${100 * mark}%` }} />}
    </span>
  );
}

/** Has the browser save a text as a file. */
export function download(name: string, text: string): void {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
