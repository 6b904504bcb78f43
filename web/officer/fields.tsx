/** The control for each kind of setting. */
import { useId, useState } from "preact/hooks";
import { Icon } from "../ui/parts.tsx";
import { capital, type Edit, type Value } from "./api.ts";
import type { Editor } from "./editor.ts";
import { textOf, textsOf, type Setting } from "./settings.ts";
import { isWallTime, TimeInput } from "./time.tsx";

interface FieldProps {
  editor: Editor;
  setting: Setting;
  path: string;
  value: unknown;
}

interface ControlProps extends FieldProps {
  /** What ties the control to its label and its note. */
  ties: { id: string; "aria-describedby": string; "aria-invalid": boolean };
}

const set = ({ editor, path }: FieldProps, value?: Value) => editor.edit([{ do: "set", path, value }]);

/** Shows what the officer has entered, until the draft has taken or refused it. */
function useEntered<T>(props: FieldProps, held: T, take = (_: T, value?: Value) => set(props, value)) {
  const [entered, enter] = useState<T>();
  function commit(shown: T, value?: Value) {
    enter(shown);
    void take(shown, value).then(() => enter((now) => (now === shown ? undefined : now)));
  }
  return { shown: entered ?? held, enter, commit };
}

function valueOf({ kind }: Setting, text: string): Value | undefined {
  if (kind === "number" && /^\s*\d+(,\d{3})*\s*$/.test(text)) return Number(text.replaceAll(",", ""));
  if (kind === "lines" && text.trim()) return text.trim().split(/\s*\n\s*/);
  return (kind !== "lines" && text) || undefined;
}

function Typed(props: ControlProps) {
  const { editor, setting, path, ties } = props;
  const refused = editor.refused.find((each) => each.path === path);
  const held = setting.kind === "lines" ? textsOf(props.value).join("\n") : textOf(props.value);
  const take = (text: string, value?: Value) => editor.enter({ label: setting.label, text, path }, value);
  const { shown, enter, commit } = useEntered(props, refused?.text ?? held, take);
  const shared = {
    ...ties,
    value: shown,
    onInput({ currentTarget }: { currentTarget: { value: string } }) {
      enter(currentTarget.value);
      if (!editor.typing) editor.note({ typing: true });
    },
    onBlur({ currentTarget: { value: text } }: { currentTarget: { value: string } }) {
      if (!editor.typing && !refused) return;
      commit(text, valueOf(setting, text));
      editor.note({ typing: false });
    },
  };
  if (setting.kind === "text" || setting.kind === "lines") return <textarea {...shared} dir="auto" rows={3} />;
  return <input {...shared} dir="auto" type="text" class={setting.kind} autocomplete="off" />;
}

/** A time that the pickers could not hold is shown as it is written. */
function Time(props: ControlProps) {
  const { shown, commit } = useEntered(props, textOf(props.value));
  if (!isWallTime(shown)) return <Typed {...props} />;
  return (
    <TimeInput
      {...props.ties}
      name={props.setting.label}
      value={shown}
      onChange={(text) => commit(text, text || undefined)}
    />
  );
}

function Yes(props: ControlProps) {
  const { shown, commit } = useEntered(props, props.value === true);
  return <input {...props.ties} type="checkbox" checked={shown} onChange={() => commit(!shown, !shown || undefined)} />;
}

/** Returns a setting's choices, and any other value that the file gives it. */
function offered({ choices = {} }: Setting, chosen: readonly string[]): [string, string][] {
  const others = chosen.filter((value) => !Object.hasOwn(choices, value));
  return Object.entries(choices).concat(others.map((value) => [value, value]));
}

function One(props: ControlProps) {
  const { shown, commit } = useEntered(props, textOf(props.value));
  return (
    <select {...props.ties} value={shown} onChange={({ currentTarget: { value } }) => commit(value, value)}>
      {offered(props.setting, [shown]).map(([value, label]) => (
        <option key={value} value={value}>
          {label}
        </option>
      ))}
    </select>
  );
}

function Some(props: ControlProps) {
  const { shown, commit } = useEntered(props, textsOf(props.value));
  function toggle(value: string) {
    const next = shown.includes(value) ? shown.filter((each) => each !== value) : [...shown, value];
    commit(next, next.length > 0 ? next : undefined);
  }
  return (
    <fieldset class="actions" {...props.ties}>
      <legend>{props.setting.label}</legend>
      {offered(props.setting, shown).map(([value, label]) => (
        <label key={value} class="tick">
          <input type="checkbox" checked={shown.includes(value)} onChange={() => toggle(value)} /> {label}
        </label>
      ))}
    </fieldset>
  );
}

function inBase64(file: File): Promise<string> {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve((reader.result as string).replace(/^[^,]*,/, ""));
    reader.onerror = () => reject(new Error(`${file.name} cannot be read`, { cause: reader.error }));
    reader.readAsDataURL(file);
  });
}

const LARGEST_FILE = 32 * 2 ** 20;

function Upload(props: ControlProps) {
  const { editor, setting, path, ties } = props;
  const name = textOf(props.value);
  const kind = setting.kind === "sheet" || setting.kind === "members" ? setting.kind : "picture";
  async function keep(file: File): Promise<Edit[]> {
    if (file.size > LARGEST_FILE) throw new Error(`${file.name} has more than 32 MiB`);
    return [{ do: "set", path, value: await editor.ask(kind, await inBase64(file)) }];
  }
  function choose({ currentTarget: input }: { currentTarget: HTMLInputElement }) {
    const file = input.files?.[0];
    if (file) void editor.edit(keep(file));
    input.value = "";
  }
  return (
    <div class="actions">
      <input
        {...ties}
        type="file"
        accept={kind === "picture" ? "image/png,image/jpeg" : ".csv,.tsv,.txt"}
        onChange={choose}
      />
      {props.value !== undefined && (
        <>
          <span class="success">
            <Icon name="good" /> {/^(pictures|sheets|members)\/\w{16}\./.test(name) ? "One is in use." : name}
          </span>
          <button class="link" onClick={() => void set(props)}>
            Leave it out
          </button>
        </>
      )}
    </div>
  );
}

const CONTROLS = {
  line: Typed,
  text: Typed,
  lines: Typed,
  number: Typed,
  time: Time,
  yes: Yes,
  one: One,
  some: Some,
  picture: Upload,
  sheet: Upload,
  members: Upload,
};

const problemsAt = (editor: Editor, path: string) => editor.problems?.filter((each) => each.path === path) ?? [];

/** Shows what is wrong with a setting or a table. */
export function Mistakes({ editor, path }: { editor: Editor; path: string }) {
  return problemsAt(editor, path).map(({ text }) => (
    <p key={text} class="error">
      {capital(text)}
    </p>
  ));
}

export function Field(props: FieldProps) {
  const { editor, setting, path, value } = props;
  const note = useId();
  const Control = CONTROLS[setting.kind];
  if (setting.kind === "some" && offered(setting, textsOf(value)).length === 0) return null;
  // A field that has just been added is not wrong yet. The list of all problems has it.
  const isWrong = value !== "" && problemsAt(editor, path).length > 0;
  const ties = { id: path, "aria-describedby": note, "aria-invalid": isWrong };
  const control = <Control {...props} ties={ties} />;
  return (
    <div class="field">
      {setting.kind === "yes" ? (
        <label class="tick">
          {control} {setting.label}
        </label>
      ) : (
        <>
          {setting.kind !== "some" && <label for={path}>{setting.label}</label>}
          {control}
        </>
      )}
      <div id={note}>
        {setting.kind === "number" && typeof value === "string" ? (
          <p class="error">Give a whole number.</p>
        ) : (
          isWrong && <Mistakes editor={editor} path={path} />
        )}
        {setting.hint && <p class="muted">{setting.hint}</p>}
      </div>
    </div>
  );
}
