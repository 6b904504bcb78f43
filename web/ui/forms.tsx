/** Forms, and the fields in which a reader types or pastes. */
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { Icon, Notice } from "./parts.tsx";
import { useText, type Key } from "./text.tsx";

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
  /** Takes the focus as it appears. */
  focus?: boolean;
}

/** A field for a code or an address. The browser neither remembers nor corrects what is typed. */
export function Field({ label, value, onInput, hint, error, success, lines, focus }: FieldProps) {
  const { t } = useText();
  const id = useId();
  useLayoutEffect(() => {
    if (focus) document.getElementById(id)?.focus();
  }, []);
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

interface FileFormProps {
  limit: number;
  initial?: string;
  /** Hears the text to check, and hears nothing when the text changes, so that no old verdict stays in view. */
  onText: (text?: string) => void;
}

/** Takes a small text file, chosen or pasted. */
export function FileForm({ limit, initial = "", onText }: FileFormProps) {
  const { t } = useText();
  const id = useId();
  const [text, setText] = useState(initial);
  const [tooLarge, setTooLarge] = useState(false);
  function edit(next: string) {
    setText(next);
    setTooLarge(false);
    onText();
  }
  async function read(file?: File) {
    edit("");
    setTooLarge(!!file && file.size > limit);
    if (!file || file.size > limit) return;
    const content = await file.text();
    setText(content);
    onText(content);
  }
  return (
    <Form onSubmit={() => (text.length > limit ? setTooLarge(true) : onText(text))}>
      <div class="field">
        <label for={id}>{t("chooseFile")}</label>
        <input id={id} type="file" onChange={(event) => void read(event.currentTarget.files?.[0])} />
        {tooLarge && <Notice tone="bad">{t("fileTooLarge")}</Notice>}
      </div>
      <Field label={t("orPaste")} value={text} onInput={edit} lines={3} />
      <div class="actions">
        <button class="button primary">{t("check")}</button>
      </div>
    </Form>
  );
}
