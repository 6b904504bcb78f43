package picture

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// camera returns a JPEG file with a camera's notes. Its top left quarter is red, its top right green, and the rest black.
func camera(t testing.TB, width, height int, order binary.AppendByteOrder, tag uint16) []byte {
	stored, noise := image.NewRGBA(image.Rect(0, 0, width, height)), rand.New(rand.NewPCG(1, 2))
	for i := range width * height {
		pixel := stored.Pix[4*i:]
		pixel[2], pixel[3] = byte(noise.IntN(60)), 255
		if i/width < height/2 {
			pixel[i%width/(width/2)] = 255
		}
	}
	var out bytes.Buffer
	if err := jpeg.Encode(&out, stored, nil); err != nil {
		t.Fatal(err)
	}
	exif := []byte("Exif\x00\x00" + map[string]string{"LittleEndian": "II*\x00", "BigEndian": "MM\x00*"}[order.String()])
	exif = order.AppendUint32(exif, 8)
	for _, n := range []uint16{2, 0x10f, 2, 0, 0, 0, 0, 0x112, 3, 0, 0, tag, 0} {
		exif = order.AppendUint16(exif, n)
	}
	exif = append(exif, "at the candidate's home"...)
	return slices.Concat([]byte("\xff\xd8\xff\xfe\x00\x03x\xff\xe1"), binary.BigEndian.AppendUint16(nil, uint16(2+len(exif))), exif, out.Bytes()[2:])
}

// quarters names the colours of a picture's quarters, row by row.
func quarters(t *testing.T, file []byte, err error) (colours string, size image.Point) {
	if err != nil {
		t.Fatal(err)
	}
	shown, _, err := image.Decode(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	size = shown.Bounds().Max
	for i := range 4 {
		r, g, _, _ := shown.At(size.X*(1+i%2*2)/4, size.Y*(1+i/2*2)/4).RGBA()
		colours += string(".RGW"[r>>15+2*(g>>15)])
	}
	return colours, size
}

func TestAPictureStandsAsTheCameraWasHeld(t *testing.T) {
	for tag, want := range []string{"RG..", "RG..", "GR..", "..GR", "..RG", "R.G.", ".R.G", ".G.R", "G.R.", "RG.."} {
		for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
			file := camera(t, 600, 200, order, uint16(tag))
			photo, err := Photo(file)
			if got, size := quarters(t, photo, err); got != want || size != image.Pt(128, 128) {
				t.Errorf("a photograph with the tag %d is %s and %v, want %s", tag, got, size, want)
			}
			logo, err := Logo(file)
			if got, size := quarters(t, logo, err); got != want || size != map[bool]image.Point{false: {480, 160}, true: {64, 192}}[tag >= 5 && tag <= 8] {
				t.Errorf("a logo with the tag %d is %s and %v, want %s", tag, got, size, want)
			}
		}
	}
}

func TestALargePhotographBecomesSmallAndLosesItsNotes(t *testing.T) {
	photo, err := Photo(camera(t, 2400, 1800, binary.BigEndian, 1))
	if got, _ := quarters(t, photo, err); got != "RG.." || len(photo) > 5000 || bytes.Contains(photo, []byte("home")) {
		t.Errorf("got %s in %d bytes", got, len(photo))
	}
}

func TestASmallClearLogoKeepsItsSizeAndGetsAWhiteGround(t *testing.T) {
	var file bytes.Buffer
	if err := png.Encode(&file, image.NewPaletted(image.Rect(0, 0, 40, 10), color.Palette{color.Transparent})); err != nil {
		t.Fatal(err)
	}
	logo, err := Logo(file.Bytes())
	if got, size := quarters(t, logo, err); got != "WWWW" || size != image.Pt(40, 10) {
		t.Errorf("got %s and %v", got, size)
	}
}

func TestEachFileIsShrunkOnce(t *testing.T) {
	var shrunk []string
	shrink := remembering(func(file []byte) ([]byte, error) {
		shrunk = append(shrunk, string(file))
		return bytes.ToUpper(file), nil
	})
	for _, file := range []string{"a", "b", "a", "b", "a"} {
		if small, err := shrink([]byte(file)); err != nil || string(small) != strings.ToUpper(file) {
			t.Errorf("%q became %q: %v", file, small, err)
		}
	}
	if len(shrunk) != 2 {
		t.Errorf("it shrank %q", shrunk)
	}
}

func TestBadFilesAreNamed(t *testing.T) {
	good := camera(t, 64, 64, binary.BigEndian, 1)
	huge := bytes.Replace(good, []byte("\x08\x00\x40\x00\x40"), []byte("\x08\xf0\x00\xf0\x00"), 1)
	for want, file := range map[string][]byte{"not a JPEG or PNG": []byte("<svg/>"), "damaged": good[:len(good)-40], "million pixels": huge} {
		if _, err := Photo(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzOrientation(f *testing.F) {
	f.Add(camera(f, 2, 2, binary.LittleEndian, 6))
	f.Fuzz(func(t *testing.T, file []byte) {
		if o := orientationOf(file); o != (orientation{}) && !bytes.Contains(file, []byte("Exif")) {
			t.Errorf("got %+v from a file with no notes", o)
		}
	})
}

func FuzzPicture(f *testing.F) {
	f.Add(camera(f, 9, 4, binary.BigEndian, 5))
	for _, picture := range []image.Image{image.NewNRGBA(image.Rect(0, 0, 4000, 1)), image.NewPaletted(image.Rect(0, 0, 3, 5), color.Palette{color.Transparent})} {
		var file bytes.Buffer
		if err := png.Encode(&file, picture); err != nil {
			f.Fatal(err)
		}
		f.Add(file.Bytes())
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if size, _, err := image.DecodeConfig(bytes.NewReader(file)); err == nil && size.Width*size.Height > 1<<16 {
			t.Skip("a large picture is only slower")
		}
		for _, shrink := range []func([]byte) ([]byte, error){Photo, Logo} {
			if small, err := shrink(file); err == nil {
				if size, _, err := image.DecodeConfig(bytes.NewReader(small)); err != nil || size.Width > logoWidth || size.Height > logoHeight {
					t.Fatalf("got %+v, %v", size, err)
				}
			}
		}
	})
}
