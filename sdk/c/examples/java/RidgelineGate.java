import com.sun.jna.Callback;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import com.sun.jna.Structure;
import com.sun.jna.ptr.LongByReference;
import java.util.Map;

/**
 * ridgeline_gate.h, for JNA on a 64-bit machine. A callback that throws counts as one that failed.
 */
public interface RidgelineGate extends Library {
  RidgelineGate LIBRARY =
      Native.load("ridgeline_gate", RidgelineGate.class, Map.of(OPTION_STRING_ENCODING, "UTF-8"));

  int RL_OK = 0;
  int RL_PAID = 1;
  int RL_DECLINED = 2;
  int RL_DENIED = 3;
  int RL_EXPIRED = 4;
  int RL_INVALID = 5;
  int RL_UNKNOWN = 6;
  int RL_REFUSED = 7;
  int RL_BAD_CALL = -1;
  int RL_SIGN_FAILED = -2;
  int RL_OPEN_FAILED = -3;
  int RL_DISK_FAILED = -4;
  int RL_BUSY = -5;
  int RL_STOPPED = -6;

  int rl_gate_open(Options options, LongByReference gate, byte[] message, long messageSize);

  int rl_gate_tap(long gate, Tap tap, byte[] message, long messageSize);

  int rl_gate_close(long gate, byte[] message, long messageSize);

  interface Sign extends Callback {
    int invoke(Pointer context, Pointer id, Pointer fare, long fareSize, Pointer signature)
        throws Exception;
  }

  interface Open extends Callback {
    int invoke(Pointer context, String fareId) throws Exception;
  }

  /** Keep a reference to it until the gate is closed, or it may be collected. */
  interface Settled extends Callback {
    void invoke(Pointer context, String fareId, String outcome);
  }

  @Structure.FieldOrder({
    "genesis",
    "folder",
    "gateways",
    "bearer",
    "merchant",
    "reference",
    "refunds",
    "refunds_bearer",
    "till_seed",
    "till_card",
    "hold_key",
    "hold_payees",
    "hold_seconds",
    "settled",
    "context"
  })
  class Options extends Structure {
    public String genesis, folder, gateways, bearer, merchant, reference, refunds, refunds_bearer;
    public Pointer till_seed;
    public String till_card, hold_key, hold_payees;
    public int hold_seconds;
    public Settled settled;
    public Pointer context;
  }

  @Structure.FieldOrder({"key", "account", "card", "price", "sign", "open", "context"})
  class Tap extends Structure {
    public Pointer key;
    public String account, card;
    public long price;
    public Sign sign;
    public Open open;
    public Pointer context;
  }
}
