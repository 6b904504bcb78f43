package journal

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"hustings/internal/util/journal/bucket"
)

// Whatever is sealed opens again, and nothing else does.
func FuzzSealed(f *testing.F) {
	f.Add([]byte("a fact"), uint16(40), byte(1))
	f.Add([]byte(header), uint16(17), byte(3))
	f.Fuzz(func(t *testing.T, content []byte, at uint16, flip byte) {
		var key [32]byte
		object := seal(key, "label", content)
		if opened, err := unseal(key, "label", object); err != nil || !bytes.Equal(opened, content) || len(object)%padTo != 0 {
			t.Fatalf("%d bytes open as %q: %v", len(object), opened, err)
		}
		_, otherLabel := unseal(key, "other", object)
		_, raw := unseal(key, "label", content)
		_, cut := unseal(key, "label", object[:int(at)%len(object)])
		object[int(at)%len(object)] ^= flip | 1
		_, changed := unseal(key, "label", object)
		if otherLabel == nil || raw == nil || cut == nil || changed == nil {
			t.Fatal(otherLabel, raw, cut, changed)
		}
	})
}

// Whatever parses is written again as the same value.
func FuzzParsers(f *testing.F) {
	f.Setenv(bucket.KeyIDVariable, "id")
	f.Setenv(bucket.SecretVariable, "hidden-secret")
	for _, text := range []string{
		string(Locator{Place: Place{Folder: "/mnt"}, Name: "a"}.encode()), Position{1, 2, [32]byte{3}}.String(), header + "epoch 1\n",
		"local", "s3://bucket/a/b?endpoint=http://127.0.0.1:9000&region=eu",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if l, err := decodeLocator([]byte(text)); err == nil {
			if again, err := Unseal(l.Seal(l.key), l.key); err != nil || again != l {
				t.Errorf("%v became %v: %v", l, again, err)
			}
		}
		if p, err := ParsePosition(text); err == nil && p.String() != text {
			t.Errorf("%q became %q", text, p)
		}
		if _, err := parseBegun([]byte(text)); err == nil && !strings.HasPrefix(text, header) {
			t.Errorf("%q has no header", text)
		}
		if p, err := ParsePlace(text, "/state"); err == nil {
			l := Locator{Place: p, Name: "a"}
			if again, err := decodeLocator(l.encode()); err != nil || again != l {
				t.Errorf("%v became %v: %v", l, again, err)
			}
			if strings.Contains(p.String(), "hidden-secret") && !strings.Contains(text, "hidden-secret") {
				t.Errorf("%s shows the secret", p)
			}
		}
	})
}

func TestALaterVersionIsNamedAsTheReason(t *testing.T) {
	_, sealed := unseal([32]byte{}, "", []byte(magic+"2\nwhatever"))
	_, locator := decodeLocator([]byte(`{"version": 2, "place": []}`))
	if !errors.Is(sealed, errLaterVersion) || !errors.Is(locator, errLaterVersion) {
		t.Error(sealed, locator)
	}
}

func TestPlacesAsPeopleTypeThem(t *testing.T) {
	t.Setenv(bucket.KeyIDVariable, "id")
	t.Setenv(bucket.SecretVariable, "secret")
	for _, name := range []string{"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_SESSION_TOKEN"} {
		t.Setenv(name, "")
	}
	for text, want := range map[string]string{
		"":                                "/state",
		"Local":                           "/state",
		"/mnt/share/":                     "/mnt/share",
		"S3://votes/2030/":                "s3://votes/2030",
		"s3://votes?endpoint=https://a.b": "s3://votes?endpoint=https://a.b",
		"s3:/votes":                       "local, a folder or s3://",
		"https://votes.example":           "local, a folder or s3://",
		"s3://id:password@votes":          bucket.SecretVariable,
		"s3://127.0.0.1:9000/votes":       "endpoint=URL",
		"s3://votes?endpont=https://a.b":  "only the options",
		"s3://votes?endpoint=a.b":         "is a URL",
	} {
		place, err := ParsePlace(text, "/state")
		if err == nil && place.String() != want || err != nil && (!strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "password")) {
			t.Errorf("%q gives %s and %v, want %q", text, place, err, want)
		}
	}
	t.Setenv(bucket.SecretVariable, "")
	if _, err := ParsePlace("s3://votes", ""); err == nil {
		t.Error("a bucket was taken without credentials")
	}
}
