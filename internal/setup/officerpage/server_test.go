package officerpage

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"hustings/internal/party/officer"
	"hustings/internal/server/partykey"
	"hustings/internal/util/tomledit"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func serve(t *testing.T, text string) *Server {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "e.toml"), []byte(text), 0o600))
	s := must(Listen(filepath.Join(dir, "e.toml"), dir, 0))
	go func() { must(0, s.Serve(t.Context())) }()
	return s
}

// post asks as the page does, but for what alter changes.
func post(s *Server, path string, in any, alter func(*http.Request)) (int, string) {
	r := must(http.NewRequest(http.MethodPost, "http://"+s.listener.Addr().String()+path, bytes.NewReader(must(json.Marshal(in)))))
	r.Header.Set("Authorization", "Bearer "+s.secret)
	alter(r)
	response, err := http.DefaultClient.Do(r)
	must(0, err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestOnlyThePageIsServed(t *testing.T) {
	s := serve(t, "# mine\n")
	edited := content{Text: "# theirs\n", Version: must(readFile(s.file)).Version}
	for name, alter := range map[string]func(*http.Request){
		"no secret":      func(r *http.Request) { r.Header.Del("Authorization") },
		"a wrong secret": func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+strings.ToLower(s.secret)) },
		"another name":   func(r *http.Request) { r.Host = "site.example" },
		"another port":   func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "same-site") },
	} {
		for _, path := range []string{"/open", "/edit", "/save", "/picture", "/image", "/progress"} {
			if status, _ := post(s, path, edited, alter); status != http.StatusForbidden || must(readFile(s.file)).Text != "# mine\n" {
				t.Errorf("%s with %s gives %d", path, name, status)
			}
		}
	}
	if status, said := post(s, "/save", edited, func(*http.Request) {}); must(readFile(s.file)).Text != edited.Text {
		t.Error(status, said)
	}
}

// The file can name other files, whose content must not come back in a complaint.
func TestNoKeyIsQuoted(t *testing.T) {
	s := serve(t, "")
	key := partykey.Generate("Ann")
	must(0, key.Save(filepath.Join(s.dir, "keys")))
	seed := regexp.MustCompile(`"seed": "(.{8})`).FindSubmatch(key.Bytes())[1]
	for _, line := range []string{`logo = "keys/party.key"`, `cards = ["keys/*"]`} {
		_, said := post(s, "/edit", change{Text: line + "\n" + string(officer.Layouts[0].Template(time.Now()))}, func(*http.Request) {})
		if !strings.Contains(said, "party.key") || !strings.Contains(said, `"problems"`) || strings.Contains(said, string(seed)) {
			t.Error(said)
		}
	}
}

func TestSaveLosesNothing(t *testing.T) {
	const windows = "\ufeff# Sia\u0302n\r\ntitle = 'a'\r\n"
	for _, stored := range []string{windows, must(unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(windows))} {
		s := serve(t, stored)
		first := must(readFile(s.file))
		edited := first
		edited.Text = strings.Replace(first.Text, "'a'", "'b'", 1)
		must(s.save(t.Context(), edited))
		if _, err := s.save(t.Context(), first); err == nil {
			t.Error("a second tab has overwritten the first one's save")
		}
		if got := string(must(os.ReadFile(s.file))); got != strings.Replace(windows, "'a'", "'b'", 1) {
			t.Errorf("%q", got)
		}
		must(0, os.WriteFile(s.file, []byte("# Si\xe2n"), 0o600))
		if _, err := readFile(s.file); err == nil {
			t.Error("a file in Latin-1 was opened")
		}
	}
}

func TestSettingsFollowARenamedGroup(t *testing.T) {
	const text = `claim_carriers = ["A Firm","North"]
[[resend]]
registrar = "North" # for now
[[sign_in]]
registrar = "South"
portal_owner = "North"
[[group]]
name = "South"
[[group]]
name = "North"
`
	edits := []tomledit.Edit{{Do: "set", Path: "group/1/name", Value: "East"}}
	got := must(serve(t, "").edit(t.Context(), change{text, edits})).Text
	if got != strings.ReplaceAll(text, "North", "East") {
		t.Error(got)
	}
}

// Two tables with one name, or with none, could not be told apart by the settings that refer to them.
func TestANameThatIsReferredToStaysItsOwn(t *testing.T) {
	const text = "[[class]]\nid = \"north\"\n[[class]]\nid = \"south\"\n[[class]]\nid = \"unused\"\n[[contest]]\nclasses = [\"north\"]\n[[contest]]\nclasses = [\"south\"]\n" +
		"recommended = [\"Ann\"]\n[[contest.candidate]]\nname = \"Ann\"\n[[contest.candidate]]\nname = \"Bo\"\n" +
		"[[group]]\nname = \"Society\"\n[[group]]\nname = \"Outsider\"\n[[resend]]\nregistrar = \"Society\"\n"
	for _, edit := range []tomledit.Edit{
		{Do: "set", Path: "class/0/id"},
		{Do: "set", Path: "class/0/id", Value: "south"},
		{Do: "set", Path: "class/2/id", Value: "south"},
		{Do: "set", Path: "group/0/name"},
		{Do: "set", Path: "group/0/name", Value: ""},
		{Do: "set", Path: "group/0/name", Value: "Outsider"},
		{Do: "set", Path: "group/1/name", Value: "Society"},
		{Do: "set", Path: "contest/1/candidate/0/name"},
		{Do: "set", Path: "contest/1/candidate/0/name", Value: ""},
		{Do: "set", Path: "contest/1/candidate/0/name", Value: "Bo"},
		{Do: "set", Path: "contest/1/candidate/1/name", Value: "Ann"},
	} {
		if got, err := apply(edit, text); err == nil {
			t.Errorf("%v gives:\n%s", edit, got)
		}
	}
	if _, err := apply(tomledit.Edit{Do: "set", Path: "class/2/id"}, text); err != nil {
		t.Errorf("a name that nothing refers to cannot be cleared: %v", err)
	}
}

func TestCommentsAndReferencesFollow(t *testing.T) {
	const first, ann = "[[contest]]\nid = \"chair\"\n", "# Ann's note\n[[contest.candidate]]\nname = \"Ann\"\ntags = [\"young\"]\n# Ann's photo\n\n"
	const link = "without_winners_of = [\"chair\"]\n"
	const text = "[[class]]\nid = \"north\"\n" + first + "[[contest]]\nclasses = [\"north\"]\n" + link +
		"recommended = [\"Ann\",\"Bo\"]\n[[contest.limit]]\ntag = \"young\"\n\n" + ann + "# Bo's note\n[[contest.candidate]]\nname = \"Bo\"\n"
	for edit, changes := range map[tomledit.Edit][]string{
		{Do: "set", Path: "class/0/id", Value: "east"}:               {"north", "east"},
		{Do: "set", Path: "contest/0/id", Value: "head"}:             {"chair", "head"},
		{Do: "set", Path: "contest/1/limit/0/tag", Value: "old"}:     {"young", "old"},
		{Do: "set", Path: "contest/1/candidate/1/name", Value: "Cy"}: {`"Bo"`, `"Cy"`},
		{Do: "remove", Path: "contest/0"}:                            {first, "", link, ""},
		{Do: "remove", Path: "contest/1/candidate/0"}:                {ann, "", `"Ann",`, ""},
	} {
		if got := must(apply(edit, text)); got != strings.NewReplacer(changes...).Replace(text) {
			t.Errorf("%v gives:\n%s", edit, got)
		}
	}
}
