/** The two ways to write the election: a form, and the file's own text. */
import { useLayoutEffect } from "preact/hooks";
import { Heading, Notice } from "../ui/parts.tsx";
import { capital, type Edit, type Values } from "./api.ts";
import type { Editor } from "./editor.ts";
import { Field, Mistakes } from "./fields.tsx";
import {
  electionForm,
  tablesOf,
  textOf,
  valueAt,
  type Form,
  type List,
  type Powers,
  type Setting,
} from "./settings.ts";
import { Translations } from "./translations.tsx";

interface TableProps {
  editor: Editor;
  /** The start of the path of each of the table's settings. */
  prefix: string;
  values: Values;
}

function Settings({ editor, prefix, values, form }: TableProps & { form: Form }) {
  const fields = (settings: readonly Setting[]) =>
    settings.map((setting) => (
      <Field
        key={setting.name}
        {...{ editor, setting }}
        path={prefix + setting.name}
        value={valueAt(values, setting.name)}
      />
    ));
  return (
    <>
      {fields(form.settings)}
      {form.more && (
        <details>
          <summary>More settings</summary>
          <div class="stack">{fields(form.more)}</div>
        </details>
      )}
    </>
  );
}

/** Unfolds the way to a setting or a table, and gives it the focus. */
function reveal(path: string): void {
  const element = document.getElementById(path);
  for (let fold = element?.closest("details"); fold; fold = fold.parentElement?.closest("details")) fold.open = true;
  (element?.querySelector("input") ?? element)?.focus();
}

function Item({ editor, prefix, values, list, index }: TableProps & { list: List; index: number }) {
  const path = `${prefix}${list.name}/${index}`;
  const form = list.form(values);
  const table = { editor, prefix: `${path}/`, values };
  const name = `${list.noun} ${index + 1}`;
  const title = textOf(values.title ?? values.name ?? values.tag);
  useLayoutEffect(() => void document.getElementById(path)?.toggleAttribute("open", title === ""), []);
  async function take(step: "raise" | "remove", next: string) {
    await editor.edit([{ do: step, path }]);
    document.getElementById(path)?.removeAttribute("open"); // Another table now has this place.
    reveal(`${prefix}${list.name}/${next}`);
  }
  return (
    <details id={path} class="item">
      <summary>
        {capital(name)}: <bdi>{title}</bdi>
      </summary>
      <div class="stack" role="group" aria-label={capital(name)}>
        <Mistakes editor={editor} path={path} />
        <Settings {...table} form={form} />
        {form.lists?.map((inner) => (
          <Items key={inner.name} {...table} list={inner} />
        ))}
        <div class="links">
          {index > 0 && (
            <button class="link" onClick={() => void take("raise", `${index - 1}`)}>
              Move {name} up
            </button>
          )}
          <button class="link" onClick={(click) => click.detail <= 1 && void take("remove", "add")}>
            Remove {name}
          </button>
        </div>
      </div>
    </details>
  );
}

function Items({ editor, prefix, values, list }: TableProps & { list: List }) {
  const path = prefix + list.name;
  const tables = tablesOf(values[list.name]);
  const Title = prefix ? "h3" : "h2";
  async function add() {
    const added = `${path}/${tables.length}`;
    const fresh = Object.entries(list.fresh).map(([name, value]): Edit => ({
      do: "set",
      path: `${added}/${name}`,
      value,
    }));
    await editor.edit([{ do: "add", path }, ...fresh]);
    requestAnimationFrame(() => reveal(added));
  }
  return (
    <div class={prefix ? "stack tight" : "card"}>
      <Title>{list.title}</Title>
      {list.hint && <p class="muted">{list.hint}</p>}
      {tables.map((table, index) => (
        <Item key={index} {...{ editor, prefix, list, index }} values={table} />
      ))}
      <div class="actions">
        <button id={`${path}/add`} class="button" onClick={(click) => click.detail <= 1 && void add()}>
          Add {list.noun}
        </button>
      </div>
    </div>
  );
}

/** Names the tables on the way to a setting, as in "in contest 1, candidate 2, ". */
function placeOf(path = ""): string {
  const tables = [...path.matchAll(/(?:^|\/)([a-z]+)\/(\d+)(?=\/|$)/g)].map(
    ([, noun, index]) => `${noun} ${Number(index) + 1}`,
  );
  return tables.length > 0 ? `in ${tables.join(", ")}, ` : "";
}

/** Lists all that keeps the file from making an election. In the form, each leads to its setting. */
export function Problems({ editor, inForm }: { editor: Editor; inForm?: boolean }) {
  const { problems } = editor;
  if (!problems && !editor.draft) return <Notice tone="info">The text is not checked yet.</Notice>;
  if (!problems) return <Notice tone="good">There are no mistakes.</Notice>;
  return (
    <Notice tone="warn" title="Still to put right">
      <ul>
        {problems.map(({ text, line, path }, i) => (
          <li key={i}>
            {capital((inForm && path ? placeOf(path) : line ? `line ${line}: ` : "") + text)}{" "}
            {inForm && path && (
              <button class="link" aria-label={`Show line ${line ?? ""}`} onClick={() => reveal(path)}>
                Show
              </button>
            )}
          </li>
        ))}
      </ul>
    </Notice>
  );
}

/** Stands in for a view that needs the command's reading of the text. An older reading would show, and edit, another text. */
export function Unread({ editor }: { editor: Editor }) {
  return (
    <div class="stack narrow">
      <Heading>Your text is not checked yet</Heading>
      <p>It is all still under “The file”.</p>
      {!editor.busy && (
        <div class="actions">
          <button class="button" onClick={() => void editor.read()}>
            Check it now
          </button>
        </div>
      )}
    </div>
  );
}

export function FormView({ editor, powers }: { editor: Editor; powers?: Powers }) {
  if (!editor.draft) return <Unread editor={editor} />;
  const { values = {} } = editor.draft;
  const form = electionForm(values, powers);
  const table = { editor, prefix: "", values };
  return (
    <div class="stack narrow">
      <Heading>{values.meeting === true ? "Plan the meeting" : "Write the election"}</Heading>
      <div class="card">
        <Settings {...table} form={form} />
      </div>
      {form.lists?.map((list) => (
        <Items key={list.name} {...table} list={list} />
      ))}
      {form.parts?.map((part) => (
        <details key={part.title} class="card">
          <summary>{part.title}</summary>
          <div class="stack">
            <p class="muted">{part.hint}</p>
            <Settings {...table} form={part} />
          </div>
        </details>
      ))}
      <Translations editor={editor} values={values} />
      <Problems editor={editor} inForm />
      {!powers && (
        <p class="muted">Sign-in, reminders and the servers’ settings are under “The file”, with notes on each.</p>
      )}
    </div>
  );
}

export function TextView({ editor }: { editor: Editor }) {
  const { text } = editor;
  const numbers = text.split("\n").map((_, i) => i + 1);
  return (
    <div class="stack">
      <Heading>The file</Heading>
      <p class="muted">The text is checked when you leave it.</p>
      <Problems editor={editor} />
      <div class="source">
        <pre aria-hidden="true">{numbers.join("\n")}</pre>
        <textarea
          aria-label="Text of the election file"
          rows={numbers.length + 1}
          wrap="off"
          spellcheck={false}
          value={text}
          onInput={(event) => editor.write(event.currentTarget.value)}
          onBlur={() => void editor.read()}
        />
      </div>
    </div>
  );
}
