/** The small parts of the desk's screens. */
import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { explain } from "../officer/api.ts";
import { Notice } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import type { Line } from "./api.ts";
import { stageOf } from "./words.ts";

export function Badge({ line }: { line: Line }) {
  const [words, tone] = stageOf(line);
  return <span class={`badge ${tone}`}>{words}</span>;
}

export function Failure({ error }: { error: unknown }) {
  if (!error) return null;
  return (
    <Notice tone="bad">
      <p class="prose">{explain(error)}</p>
    </Notice>
  );
}

/** Runs one step at a time. `shown` says that it is under way, or why it has failed. */
export function useStep(doing = "One moment…") {
  const [state, setState] = useState<{ busy?: boolean; error?: unknown }>({});
  const isRunning = useRef(false);
  function run(step: () => Promise<unknown>) {
    if (isRunning.current) return;
    isRunning.current = true;
    setState({ busy: true });
    void step()
      .then(
        () => setState({}),
        (error: unknown) => setState({ error }),
      )
      .finally(() => (isRunning.current = false));
  }
  const shown = (
    <>
      <div role="status">{state.busy && <p class="busy">{doing}</p>}</div>
      <Failure error={state.error} />
    </>
  );
  return { run, shown };
}

interface QuestionProps {
  title: string;
  /** The label of the button that takes the step. */
  yes: string;
  step: () => Promise<unknown>;
  onClose: () => void;
  children: ComponentChildren;
}

/** Asks over the page before a step that cannot be undone. */
export function Question({ title, yes, step, onClose, children }: QuestionProps) {
  const dialog = useRef<HTMLDialogElement>(null);
  const id = useId();
  const { run, shown } = useStep();
  useLayoutEffect(() => {
    const element = dialog.current;
    element?.showModal();
    guardTaps();
    return () => element?.close();
  }, []);
  return (
    <dialog ref={dialog} aria-labelledby={id} onClose={() => dialog.current && onClose()}>
      <h2 id={id} tabIndex={-1} autofocus>
        {title}
      </h2>
      <div class="stack tight" tabIndex={0}>
        {children}
        {shown}
      </div>
      <div class="actions">
        <button class="button" onClick={() => dialog.current?.close()}>
          Cancel
        </button>
        <button class="button primary" onClick={() => run(step)}>
          {yes}
        </button>
      </div>
    </dialog>
  );
}
