/** The means by which the chair gives an order, and learns what became of it. */
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { Notice } from "../ui/parts.tsx";
import { explain } from "./meeting.ts";

/** Runs one order at a time. `outcome` shows that it is under way, or why it failed. */
export function useOrder() {
  const [doing, setDoing] = useState("");
  const [failure, setFailure] = useState("");
  function run(label: string, work: () => Promise<void>) {
    if (doing) return;
    setDoing(label);
    setFailure("");
    work()
      .catch((error: unknown) => setFailure(explain(error)))
      .finally(() => setDoing(""));
  }
  const outcome = (
    <>
      <div role="status">{doing && <p class="busy">{doing}</p>}</div>
      {failure && (
        <Notice tone="bad">
          <p class="prose">{failure}</p>
        </Notice>
      )}
    </>
  );
  return { run, outcome };
}

interface Props {
  /** That of the button which asks, and of the one which confirms. */
  label: string;
  look?: string;
  question: string;
  act: (answers: FormData) => Promise<void>;
  children: ComponentChildren;
}

function Question({ label, question, act, children, onClose }: Props & { onClose: () => void }) {
  const dialog = useRef<HTMLDialogElement>(null);
  const { run, outcome } = useOrder();
  const id = useId();
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const close = () => dialog.current?.close();
  function submit(event: SubmitEvent & { currentTarget: HTMLFormElement }) {
    event.preventDefault();
    const answers = new FormData(event.currentTarget);
    run("Waiting for the servers", () => act(answers).then(close));
  }
  return (
    <dialog ref={dialog} aria-labelledby={id} onClose={onClose}>
      <h2 id={id}>{question}</h2>
      <form id={`${id}-form`} class="stack tight" onSubmit={submit}>
        {children}
        {outcome}
      </form>
      <div class="actions">
        <button class="button" onClick={close}>
          Go back
        </button>
        <button class="button primary" form={`${id}-form`}>
          {label}
        </button>
      </div>
    </dialog>
  );
}

/** A button for an order that cannot be taken back, which asks first. */
export function Confirmed(props: Props) {
  const [asking, setAsking] = useState(false);
  return (
    <>
      <button class={props.look ?? "link"} aria-haspopup="dialog" onClick={() => setAsking(true)}>
        {props.label}
      </button>
      {asking && <Question {...props} onClose={() => setAsking(false)} />}
    </>
  );
}
