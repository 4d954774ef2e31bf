import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.ptr.LongByReference;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.NamedParameterSpec;
import java.util.Scanner;

/**
 * A fare gate, in full, with the arguments, settings and input of ../gate.c, but for its till. It
 * needs Java 17, and net.java.dev.jna:jna from Maven Central.
 *
 * <pre>
 * javac -cp jna.jar *.java
 * java -cp jna.jar:. -Djna.library.path=../../lib Gate URL GENESIS FOLDER MERCHANT
 * </pre>
 */
public final class Gate {
  private static final RidgelineGate LIBRARY = RidgelineGate.LIBRARY;
  private static final FileOutputStream BARRIER = new FileOutputStream(FileDescriptor.out);
  private static final RidgelineGate.Settled SETTLED =
      (context, fareId, outcome) -> System.out.println("late: " + outcome);

  public static void main(String[] args) throws GeneralSecurityException {
    if (args.length != 4) {
      fail("usage: Gate GATEWAY_URL[,SPARE_URL] GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS");
    }
    var options = new RidgelineGate.Options();
    options.gateways = args[0];
    options.genesis = args[1];
    options.folder = args[2];
    options.merchant = args[3];
    options.bearer = System.getenv("RIDGELINE_TOKEN");
    options.reference = "gate-17";
    options.refunds = System.getenv("RIDGELINE_REFUNDS");
    options.refunds_bearer = System.getenv("RIDGELINE_REFUNDS_TOKEN");
    options.settled = SETTLED;
    var gate = new LongByReference();
    var message = new byte[512];
    if (LIBRARY.rl_gate_open(options, gate, message, message.length) != RidgelineGate.RL_OK) {
      fail(Native.toString(message, "UTF-8"));
    }
    for (var taps = new Scanner(System.in); taps.hasNextLine(); ) {
      String line = taps.nextLine();
      if (!line.matches("\\d{1,18} \\d{1,18}")) {
        fail("a tap is a wallet and a fare");
      }
      String[] words = line.split(" ");
      tap(gate.getValue(), demoCard(Long.parseLong(words[0])), Long.parseLong(words[1]));
    }
    LIBRARY.rl_gate_close(gate.getValue(), null, 0);
  }

  private static void tap(long gate, KeyPair card, long price) {
    var tap = new RidgelineGate.Tap();
    byte[] x509 = card.getPublic().getEncoded();
    tap.key = new Memory(32);
    tap.key.write(0, x509, x509.length - 32, 32);
    tap.price = price;
    tap.sign =
        (context, id, fare, fareSize, signature) -> {
          var signer = Signature.getInstance("Ed25519");
          signer.initSign(card.getPrivate());
          signer.update(id.getByteArray(0, 32));
          signature.write(0, signer.sign(), 0, 64);
          return 1;
        };
    tap.open =
        (context, fareId) -> {
          // A failed write throws, and leaves nothing in a buffer to open the barrier later.
          BARRIER.write("open\n".getBytes(StandardCharsets.UTF_8));
          return 1;
        };
    var message = new byte[512];
    int status = LIBRARY.rl_gate_tap(gate, tap, message, message.length);
    String said = Native.toString(message, "UTF-8");
    if (status == RidgelineGate.RL_STOPPED) {
      fail(said);
    } else if (status < 0) {
      // The gate goes on, since it may have fares to refund.
      System.err.println(said);
      System.out.println("closed: out of service, use another gate");
    } else if (status != RidgelineGate.RL_PAID) {
      System.out.println("closed: " + said);
    }
  }

  /**
   * Anyone can work these keys out. A real card signs for itself, and the gate never sees its key.
   */
  private static KeyPair demoCard(long wallet) throws GeneralSecurityException {
    var label = ByteBuffer.allocate(19).order(ByteOrder.LITTLE_ENDIAN);
    label.put((byte) 64).putInt(6).put("wallet".getBytes(StandardCharsets.UTF_8)).putLong(wallet);
    byte[] seed = MessageDigest.getInstance("SHA-256").digest(label.array());
    // Java derives a public key only from a seed that it has drawn.
    var generator = KeyPairGenerator.getInstance("Ed25519");
    generator.initialize(
        NamedParameterSpec.ED25519,
        new SecureRandom() {
          @Override
          public void nextBytes(byte[] drawn) {
            System.arraycopy(seed, 0, drawn, 0, seed.length);
          }
        });
    return generator.generateKeyPair();
  }

  private static void fail(String why) {
    System.err.println(why);
    System.exit(1);
  }
}
